#include "transport/link_faults.hpp"

#include "base/crc32c.hpp"

namespace farheap::transport {
namespace {

/// Long enough for later packets to pass a reordered one.
constexpr Duration kReorderHold = std::chrono::milliseconds(1);
constexpr Duration kRetransmitDelay = std::chrono::milliseconds(5);

}  // namespace

void LinkFaults::reload() {
  generation_ = injector_->generation();
  const auto rules = injector_->rules();
  inbound_ = rules->toward_listener(client_, injector_->name());
  outbound_ = rules->toward_client(client_, injector_->name());
  impairs_inbound_ = inbound_ != Impairment{};
  impairs_outbound_ = outbound_ != Impairment{};
  std::seed_seq seeds{static_cast<std::uint32_t>(rules->seed()),
                      static_cast<std::uint32_t>(rules->seed() >> 32), crc32c(client_),
                      crc32c(injector_->name())};
  dice_.seed(seeds);
}

bool LinkFaults::happens(double chance) {
  return chance > 0 && std::bernoulli_distribution(chance)(dice_);
}

int LinkFaults::draw_copies(const Impairment& way) {
  if (way.blocked || happens(way.loss)) return 0;
  return happens(way.duplicate) ? 2 : 1;
}

Duration LinkFaults::draw_latency(const Impairment& way) {
  if (way.jitter == Duration::zero()) return way.delay;
  return way.delay +
         Duration(std::uniform_int_distribution<Duration::rep>(0, way.jitter.count())(dice_));
}

Duration LinkFaults::draw_packet_delay(const Impairment& way) {
  const Duration latency = draw_latency(way);
  return happens(way.reorder) ? latency + kReorderHold : latency;
}

Duration LinkFaults::draw_stream_delay(const Impairment& way) {
  const Duration latency = draw_latency(way);
  return happens(way.loss) ? latency + kRetransmitDelay : latency;
}

void LinkFaults::close(FileDescriptor socket) {
  if (refresh() && outbound_.blocked) injector_->close_when_healed(std::move(socket), client_);
}

}  // namespace farheap::transport
