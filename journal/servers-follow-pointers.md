# Servers follow pointers

## Other shapes
