# Second copies on flash
