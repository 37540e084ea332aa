# One command when etcd is in doubt

## The problem

Five of 0.6.0's known losses and wrong answers had one shape. A leader's inputs were old but agreed with each other, and it went on by a guess: that dead witnesses had known nothing newer,
that the first pool it heard was its own, that an unknown heap had been lost and not removed, or that the history on more servers was the right one. Each release had narrowed a guess and added a list to the rolls, and each had left a case.

## What was built

A leader in doubt waits for `farheap pool recover`. Outside that command it takes only a record that descends from its own. Anything else is listed, and waits for `heap adopt` or `heap remove`.
The list of stray copies in each roll, the mark of a catalog that may lack heaps, and the vote between histories are deleted.

| Question | Options | Chosen |
|---|---|---|
| Must a rebuild wait if it matches the digest and most witnesses agree? | Going on would keep the loss of etcd free of operators. But forgotten witnesses that return agree with each other too, and the empty etcd is then the only sign of trouble. | It waits. |
| Is a coordinator with no note in doubt? | Always: then the loss of the only coordinator's disk, which is one failure, needs an operator. Never: then an old copy of etcd's files passes. | Only if etcd has restarted since the last claim. Its files cannot be replaced while it runs, and a restart changes its raft term. |
| How is a snapshot seen? | etcd's revision and cluster ID survive a restore, and its term is often 2 before and after. Its raft index starts again. | Each claim has the index. It takes a second request, so only a step that writes no record asks for it. |
| Where does a doubt live? | In the leader's memory it ends with the leader, whose own claim has meanwhile hidden the old index and term. | In three more words of the claim, which 0.6 ignores |
| Where does an orphan live? | In the catalog, with a flag, it would be listed and removed for free. But its record would then be published, and a member that had dropped it would make an empty copy. | In the leader's memory. The next leader learns it from the servers. |
| Which heaps does the command adopt, if the digest never matches? | None that etcd lacked: one lost record then costs a command for each heap. All: a sleeper undoes a removal. | All but those that the digest leaves out, that a member has dropped, or that only sleepers hold |
| How long does the operator's word last? | For the term: a command that had failed would take effect when a server returned. | For 2 s after its last call, and not past a refusal |

## What it costs

- After the loss of etcd, nothing is repaired until an operator acts. A server that dies meanwhile stalls saving.
- A pool of two with no disks needs an operator if a server and the leader restart together.
- A removed heap that returns with a sleeper, after etcd was lost, keeps its room until it is removed again. 0.6.0 freed it by itself.
- Each coordinator makes one more request to etcd every 400 ms, and writes its first note on its main thread.

## Wrong guesses

- The note was written only once a pool had a heap, on another thread. A power cut just then would have left none, and needed an operator. The first note is now empty, and synced before `pool init` answers.
- After `--force` with no heap left, the pool counted as one that had never had a heap. Its rolls stayed below the note, so every later leader would have been in doubt.
- The command first went on with no `--force` if the servers that it lacked were proved dead, or if nothing but the claim remembered them. `farheap-sim --seed 77000746 --losses` then opened a lost heap's name as a new heap.
  It now takes `--force` and says that records are lost. The simulator's operator gives no word once no node knows the heap, since that is the third case below.
- Records with no witnesses were thought to come only from a rebuild. Seed 813 had them in a new pool, whose first heap was made between its servers' joins and their first answers, before any `pool init`. No heap is now made without witnesses.
- A restarted server leaves unchecked a copy that its briefing omits. An adopted orphan would have waited for ever, so the record that adopts it now begins the check.

## What a second model found

Each showed on real processes.

| Bug | Options | Chosen |
|---|---|---|
| With an empty etcd, no note and no server heard, a heap was `NotFound`, and `heap list` was empty. The check ended early, since no heap could be made. | A standstill until `pool init` would also stop quotas from being set before the first server. | No name is called absent while an init is awaited. |
| An owner whose latest record had died with etcd and its servers was neither served nor fenced, and its epoch could go to another. It need not have lost its open: in seed 84000371 of `--losses` it was the record's own owner, and took the leader's records for a fork. | Moving every heap past the lost epochs makes a later history pass for an ancestor. Fencing every owner after a doubt ends the sound ones too. | Requests name the owner's token and record. A leader that lacks that record fences the owner, after a write that shows it still leads. A program of 0.6 sends neither, so only its lost open is seen. |
| Two removed heaps returned whole, if their servers had missed both removals while listed as up. The digest singles out only one, so two standing orphans would have returned too. | Adopting nothing after a mismatch costs a command for each heap. The removals of the last seconds make a large roll under churn. | Each roll lists the heaps that the catalog lacks and a server that is up may hold. So a small list of stray copies is back, but it only ever keeps a heap closed. |
| With disks, `pool init` answered before it was stored, since such servers become witnesses only after their briefing. | | It waits for witnesses. |

## What is left

| Case | Why | Test |
|---|---|---|
| etcd's files and the leader's note go back together, among returned witnesses that had been forgotten | Every input is that of a pool which never went on. The heap is disputed once a later server is heard. | `ForgottenWitnessesAndOldFiles.*` |
| The same with no note, if etcd comes from an image of its running machine, or its claim is of 0.6 | That is also how the loss of a coordinator's disk, and an upgrade, look. | `Doubts.NoneFollows*` require it |
| A name that no node knows opens as a new heap after `--force` | The command says so. Names in the note would narrow it, and were not built. | `Rollback.LimitAHeapThatEveryNodeHasLostOpensEmpty` |
| A pool that is started from copies of another's etcd and disks | Every byte is the same until they fork. | |
| A power cut within 400 ms of `pool init`, after which a standby leads first, asks for `pool recover` | That standby has no note yet. One made any earlier could vouch for an old etcd. | |
