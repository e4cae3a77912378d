#cloud-config
# User data for a machine whose image has the laneway package. Any number of machines can share it.
# Put in a token such as: laneway fleet token --groups render --uses 500 --ephemeral
write_files:
  - path: /run/laneway-token
    permissions: "0600"
    content: TOKEN
runcmd:
  - laneway join --token-file /run/laneway-token --timeout 10m && systemctl enable --now laneway
