# The release check of 0.7: fresh seeds of the program simulator

[`farheap-program-sim`](methods/program-simulator.md) ran on the product code of 035656ca, built with GCC 12. Four of 12,100 seeds failed. None lost a saved write or gave a wrong answer.
Two showed small bugs, which stay open, and two were the checker's mistakes. Neither the library nor the checker was changed, so all four still fail.

| Mode | Seeds | From | Failed |
|---|---|---|---|
| Plain | 2,000 | 1300001000 | 0 |
| `--disks` | 2,000 | 1300003000 | 1 |
| `--handovers` | 2,000 | 1300005000 | 1 |
| `--closes` | 2,000 | 1300007000 | 0 |
| `--exits` | 2,000 | 1300009000 | 1 |
| `--disks --handovers --closes` | 2,000 | 1300011000 | 1 |
| `--twice` | 100 | 1300126000 | 0 |

Each 2,000 is ten runs of 200. They begin at the given seed and at 1,000 after it, and again at four steps of 25,000.

## The failures

A seed stops at its first violation. So each was replayed under a debugger, in the same binary, and let past that one. All four then passed every later check, with the last audit.

| Seed | Violation | Verdict | Evidence |
|---|---|---|---|
| 1300009199 | A cache's `clear` threw, but had an effect. | [An open bug](bugs/failing-destructor-cuts-a-clear-short.md) | Every server was paused, and the `Heap`'s destructor gave up its flush and said so. It ended the heap 31 ms after the `clear` had hidden the entries, and before it had erased one. The restart passed as if the `clear` had never been called. |
| 1300080025 | An `append` threw `Unavailable` with no fault. | A [known issue](bugs/guarded-write-has-no-reserve.md), and [an open bug](bugs/reader-waits-anew-for-each-purchase.md) | The pool was full, and a reader was waiting for the list. The purchase was withdrawn for that reader's sake, but only once the reader had waited 857 ms. |
| 1300062074 | `close` threw "could not free 1 of the objects". | The checker's mistake | Two of three servers lost power during the frees that follow a close's seal, and one stayed down past the timeout of 300 ms. [The manual](../docs/reference/owning-pointers.md) gives this `Error` for a free that fails. The checker allows only `Unavailable` and `OutcomeUnknown` for an outage. The restart had every write. |
| 1300004005 | An open threw "the last owner is being given time to answer". | The checker's mistake | The owner's streams broke while a thread of it was frozen, and it crashed 210 ms later, so nothing proved its end. A server calls an owner active for a second after its last packet, and the 3 s of silence follow that. The leader called it silent 4.3 s after the crash, and the heap then opened. The checker allows 4 s from the broken streams. |

The code that these four causes lie in has not changed since f4c80f74. No seeds were run on that commit to compare, since one failure of each kind gives no rate.

## Wrong guesses

- That the leader's verdict on the silent owner had gone to an open that had just timed out, and was lost. It had given none yet.
- That the `append` was only the known issue. Its length showed the second bug, which the checker does not look for.
