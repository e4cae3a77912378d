# An earlier fleet's state hid a host's revocations

**Found by** a model, by reading.

**How it showed.** A host that had taken its key to another fleet, and had the first one's state in another default directory, forgot its stored policy and renewed certificate at each start. If it also lost `fleet.yml`, it kept no blocklist.

**Cause.** Of the default state directories it read the one with the highest serial. Each fleet counts its own.

**Fix.** Only the states of the host's fleet are compared: by the pinned key, or with no `fleet.yml`, by the host's CAs.

**Test.** `TestAnEarlierFleetsHigherSerialHidesNoRevocation`.
