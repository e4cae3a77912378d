# Labelled probes for Nebula
