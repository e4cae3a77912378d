package plan

// An artist's remote desktop is ArtistRate bit/s of UDP payload, in packets of ArtistPacket bytes.
const ArtistRate, ArtistPacket = 4_000_000, 1200
