package wire

// KindGossip is the kind of the lane control messages that spread a fleet's policy. Package gossip reads the bytes after it.
const KindGossip = 64
