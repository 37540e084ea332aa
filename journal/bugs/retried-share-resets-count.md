# A retried share resets the count

**Found by** an independent, model-run test of the fixes to owning fields.

**How it showed.** If an update shares a `UniqueField`, stores it elsewhere, throws and is retried, the object can be
freed while saved fields own it.

**Cause.** The retry converted the restored field again, and `start_count` overwrote the object's count with 1, though it had
owners. Besides, claims were matched by their object alone. So the restored field took over the claim of the first try's
`SharedPtr`, and an old copy could take over a `SharedField`'s. A unique field's end frees the object whatever its count.

**Fix.** A count is started only if there is none, for any object that is moving or has an extra owner. A unique field never
takes over a shared claim: the restored one is an extra owner, and the old copy is refused.

**Test.** `SharedFromUniqueTest.*`.

**Cost.** Sharing an object that has just left a field looks its count up, which can take a round trip.
