# Frees under one guard outgrow the budget

**Found by** a model, which followed a lead from a reading of the code.

**How it showed.** A thread holds a write guard while it erases a million entries that own objects. With a full budget of 32 MiB,
the process grows by about 30 MiB. If it instead makes and frees objects under the guard, it gets `BudgetExceeded`.

**Cause.** No free may be saved before the write that removes the pointer, and the open guard may be that write. So the claims
wait in `OpenClaims::releases_`, which the budget does not count.

**Fix.** A change lists its old value's claims before it changes anything, so that is where the list is grown and charged. If it is
waiting for a write pin and would pass a quarter of the budget, the change throws `BudgetExceeded`. The first 1,024 are not charged. At the guard's end the
list used to be copied whole, and kept its capacity. It is now freed in pieces, and given back.

An owner that ends in a destructor cannot throw, and still joins the list unasked. Each of those was an object in the program's own memory, or was made under the guard.

**Test.** `WaitingFrees.AreRefusedWhenTheirListWouldTakeAQuarterOfTheBudget`.
