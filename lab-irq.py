"""Prints interrupts a second on the process's cores and the servers'."""
import time
def read(): return [l.split() for f in ("interrupts", "softirqs") for l in open("/proc/" + f)]
a = read(); time.sleep(2)
for x, y in zip(a, read()):
    if len(x) > 32 and x[1].isdigit():
        d = [(int(y[i]) - int(x[i])) // 2 for i in (9, 10, 11, 14, 17, 20)]
        if any(d): print(x[0], *d, end="; ")
print()
