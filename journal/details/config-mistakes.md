# How 0.2.0 and Nebula read a faulty configuration

[The manual](../../docs/configuration.md#mistakes) has the short form, and [the configuration's entry](../config.md) the reasons.

## Files

`-config` names a file or a directory. A directory is searched, through subdirectories and links, for `.yml` and
`.yaml` files, which merge in the order of their paths:

- Maps merge key by key.
- Lists are joined, the later file's items first. So firewall rules and blocklists add up.
- A later value replaces an earlier one, unless it is `false`, `0` or empty. That is Nebula's rule, and Laneway says
  when it bites. Keys that only Laneway reads, such as `lanes.count`, always take the later value.
- A file that links give several names is read once. Names that start with `..` are skipped, so a Kubernetes Secret or ConfigMap volume works as it is.

### Mistakes that would admit more

These are errors in `-test`, at start and in a reload, although Nebula starts with most of them.

| You wrote | Under Nebula |
|---|---|
| A blocklist entry that is not 64 or 128 hex digits, or is a CA's fingerprint | It keeps nobody out |
| A blocklist or allow list under a misspelt, misplaced or repeated key, in a second YAML document, or indented like the inline PEM above it | It is ignored |
| A broken link that may have led to a blocklist: its name has no extension, or ends in `.yml`, `.yaml` or `.d` | It is ignored |
| A folder with no YAML in it, where `/etc/fstab` or an enabled mount unit has yet to mount something. A `noauto` entry does not count | It is taken for empty |
| An allow list's entry or a rule's field at the wrong indentation | It is ignored |
| `false` in a later file, over an allow list's `true` or `default_local_cidr_any: true` | The `true` stays |
| A mistake in `listen.host`, `lighthouse.dns.host`, `listen.send_recv_error` or `listen.accept_recv_error`, or one that loses its value, such as a second `listen:` | The default, which is the widest, applies |
| A rule with an unknown field, such as `grups` or `action: deny`, or with a field twice | The field is ignored. `comment`, `description`, `desc`, `note`, `name` and `x-…` are fine |
| A rule with `any` or a /0 beside a particular host, group or cidr, or a list of them | It admits every peer |
| A rule whose only host, group, CA or `local_cidr` is `""` or `[]` | That condition is dropped |
| `port: 0-1023`, or `port: 0443` | Every port, or octal 291 |
| An `icmp` rule with a numbered port or code | All ICMP, from 1.11 |

If a subfolder that gave blocklist entries is later found with no YAML, as a share that is not mounted is, they stay in force with a warning. With a
state directory that outlasts a restart. To admit those hosts, remove the folder or leave an empty `.yml` file in it.

### Other mistakes

Any other mistake that some version of Nebula starts with is a warning, so that swapping the binary does not stop the host.

| You wrote | Laneway warns, and | Nebula |
|---|---|---|
| An unknown key | ignores it, suggesting the nearest | ignores it |
| A value of the wrong type, or a duration with no unit | uses the default | uses the default |
| One string for a list, such as `blocklist: 3c5f…` | splits it at commas and spaces | ignores it |
| A fingerprint in upper case, or with colons or spaces | matches it | matches only upper case, from 1.12 |
| `interval: 60s` where seconds are expected | reads 60 seconds | uses the default |
| `listen.port: 4242` as one key | reads it as nested, unless the nested key is set too | ignores it |
| Any other broken link, or an empty `listen.host` | skips the link, or listens on every address | skips the link |
| A certificate of a newer version or curve, beside a usable one | skips it | does the same, from 1.12 |
| A key twice | takes the last | takes the last up to 1.9, then fails |
| A rule whose `host` has no value, or is a list | matches nobody by it | does the same |

Booleans are `true`, `yes`, `on`, `1` or their opposites, in any case. Booleans and numbers may be quoted.

## Fine print of some keys

| Key | Default | Reloads | Meaning |
|---|---|---|---|
| `lanes.ports` | above the ephemeral range, from 61000 on most hosts, less `ip_local_reserved_ports` | | Range of local UDP ports for lanes, such as `50000-50127`, for networks with stateless ACLs |
| `pki.ca` | required | R | Trusted authorities: a path or inline PEM. At least one must be unexpired. A damaged block is an error, and `#` starts a comment line |
| `pki.cert` | required | R | This host's certificate: a v1, a v2, or one of each with the same key and first address. A reload cannot change its networks or curve. It is a warning if its CA is not in `pki.ca` |
| `static_map.cadence` | 30s | R | How often names are resolved again. A host's are also resolved as a handshake with it starts |
| `static_map.lookup_timeout` | 5s | R | How long one lookup may take. Names in `lighthouse.advertise_addrs` have no such limit |
| `punchy.punch` | false | R | Send small packets to keep NAT mappings open. That includes up to three spare ones to each Laneway in `static_host_map` |
| `punchy.delay` | 1s | R | Wait before punching toward such a peer. Unless it is over 1s, a Laneway whose first tries have failed is not kept waiting |
| `tun.tx_queue` | 4096 | | Length of each of the device's queues, in packets. A smaller value is raised to the default, or further until the queues hold 16,384 together |
| `timers.pending_deletion_interval` | 10 | | Seconds that a silent tunnel has to answer a test. One that is relayed, or carries relayed ones, has two checks more |
| `tunnels.inactivity_timeout` | 10m | R | How long a tunnel must be idle for that. Long-idle peers are tested this far apart, and a minute more |
