# allow.py FILE UID: does what `setfacl -m u:UID:r FILE` does to a file of mode 0600.
import os
import struct
import sys

OWNER, USER, GROUP, MASK, OTHERS, NO_ID = 1, 2, 4, 16, 32, 0xFFFFFFFF
entries = [(OWNER, 6, NO_ID), (USER, 4, int(sys.argv[2])), (GROUP, 0, NO_ID),
           (MASK, 4, NO_ID), (OTHERS, 0, NO_ID)]
acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)
os.setxattr(sys.argv[1], "system.posix_acl_access", acl)
