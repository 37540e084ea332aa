// The fault rules as they apply to one link at its listening end, with that link's own random
// numbers. Not thread-safe. The same seed and names give the same sequence of draws.
#pragma once

#include <random>
#include <string>

#include "transport/fault_injector.hpp"
#include "transport/fault_rules.hpp"

namespace farheap::transport {

class LinkFaults {
 public:
  /// A link that is never impaired.
  LinkFaults() = default;
  LinkFaults(FaultInjector& injector, std::string client)
      : injector_(&injector), client_(std::move(client)) {}

  /// Catches up with the rules, and says whether any applies. With none this is one load.
  bool refresh() {
    if (injector_ != nullptr && injector_->generation() != generation_) [[unlikely]]
      reload();
    return impairs_inbound_ || impairs_outbound_;
  }

  bool impairs_inbound() const { return impairs_inbound_; }
  bool impairs_outbound() const { return impairs_outbound_; }
  const Impairment& inbound() const { return inbound_; }
  const Impairment& outbound() const { return outbound_; }

  /// How many times one packet arrives: 0, 1 or 2.
  int draw_copies(const Impairment& way);
  Duration draw_packet_delay(const Impairment& way);
  /// On a stream, a lost packet costs a retransmission.
  Duration draw_stream_delay(const Impairment& way);

  /// Closes the socket now, or once the client could hear of it.
  void close(FileDescriptor socket);

 private:
  void reload();
  bool happens(double chance);
  Duration draw_latency(const Impairment& way);

  FaultInjector* injector_ = nullptr;
  std::string client_;
  std::uint64_t generation_ = 0;
  bool impairs_inbound_ = false;
  bool impairs_outbound_ = false;
  Impairment inbound_;
  Impairment outbound_;
  std::minstd_rand dice_;
};

}  // namespace farheap::transport
