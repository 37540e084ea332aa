# With etcd's `--config-file`, no coordinator led

**Found by** a model-run test of the installed release.

**How it showed.** etcd was healthy, and the coordinator logged only HTTP 404.

**Cause.** etcd 3.4 turns its JSON gateway on by default only when it is set up by flags.

**Fix.** The error and the manual name `enable-grpc-gateway`.

**Test.** `EtcdWithoutItsGateway.IsToldWhichSettingItLacks`.

**Cost.** None.

**Tried and failed.** Nothing.
