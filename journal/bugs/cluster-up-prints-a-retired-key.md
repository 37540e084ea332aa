# `cluster up` printed a retired key

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After a rotation and a restart of a kept pool, the printed key file got `AccessDenied`.

**Cause.** The file was written only if it did not exist.

**Fix.** A kept pool removes its tenants' retired key files as it starts.

**Test.** `ClusterCommand.AKeptPoolOffersNoRetiredKey`.

**Cost.** None.

**Tried and failed.** Nothing.
