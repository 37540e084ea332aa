# A server with a failed disk never stopped

**Found by** an independent, model-run test of the disks.

**How it showed.** After a failed sync the server ignored SIGTERM, so `systemctl restart` hung.

**Cause.** Its request to stop waited for a sync, like every message.

**Fix.** It goes at once. It can hand nothing over, since pages for a repair wait for a sync too. That [could lose the last copy](failed-disk-takes-the-last-copy-along.md), and was replaced.

**Test.** `ServerWithDisk.StopsThoughItsDiskHasFailed`.

**Cost.** It no longer serves reads after SIGTERM, even if the shard's other server is away.

**Tried and failed.** Sending the request round the gate was ruled out on paper. Its pings are dropped too, so it loses its links,
and cannot join again.
