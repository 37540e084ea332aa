# A new server sells before its first allowance

**Found by** seeds 1220000580 (on bfefbbc6) and 1120005964 (on f4c80f74) of `--full-pool --clones --absences`. The pool passed its limit by 5.2% and 3.2%. Nothing was lost.

**Cause.** A server with no disk starts with its whole capacity as its limit. The leader sends allowances four times a second, once it has checked etcd, and only to servers whose heartbeats are on time.
In both seeds a server joined before that check had ended, and paused. It resumed, and a repair gave it copies before the next round. It sold about 140 KB, an eighth of its capacity, and its allowance then came: zero in the first seed.
The other member was out of reach, so the owner paid for new writes with that credit alone.

The second seed is from before [the change to the ration](full-server-gets-no-room-for-a-minute.md), which we had suspected.

**Open.** It was found too late in the release to change. A server that loads a disk already sells nothing until its first allowance, and the same rule would end this. It has not been tried.

**Test.** `CreditOfANewServer.KnownBugIsSoldBeforeItsFirstAllowance`, in which a full pool's spare server sells 191 KB. With an allowance it sells 299 bytes.
