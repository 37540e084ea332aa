// A server's side of a coordinator's probe of its disk.
#pragma once

#include <string>

#include "protocol/control.hpp"
#include "server/disk/sync_gate.hpp"

namespace farheap::server {

/// The first answer goes round the gate, since it says nothing of what is stored. `send` takes a
/// frame, and is kept until the sync has ended.
template <class Send>
void answer_probe(const protocol::DiskProbe& probe, SyncGate& gate, Send send) {
  using Answer = protocol::DiskProbeAnswer;
  send(protocol::encode_control(
      Answer{probe.wants_sync ? Answer::Kind::kSyncing : Answer::Kind::kAlive}));
  if (!probe.wants_sync) return;
  gate.pass_after_new_sync(
      [send] { send(protocol::encode_control(Answer{Answer::Kind::kSynced})); });
}

}  // namespace farheap::server
