# A budget beside TCP: bouts

## What is left
