# Idle clients held up the identity API

**Found by** the `clients` tester, a model: `clients-identity-api-hangs-behind-idle-connections`.

**How it showed.** Of 70 clients that kept their connections, 6 had no answer in 20 s. The metrics listener did the same beyond 32.

**Cause.** The bound on connections counted idle ones.

**Fix.** Both servers close a connection after its answer. A higher bound would only move the hang, and closing idle connections when full races with a client's next request.

**Cost.** A connection for each request.

**Tests.** `TestIdleClientsKeepNobodyWaiting` and `TestIdleScrapersKeepNobodyWaiting`.
