#include "runtime/memory/admission.hpp"

#include <algorithm>
#include <cmath>

#include "runtime/memory/ghosts.hpp"
#include "runtime/memory/pressure.hpp"

namespace farheap::runtime {
namespace {

constexpr std::uint32_t kArrivalsPerRevision = 256;
// Shares of the arrivals that have a ghost. See journal/one-hit-objects.md.
constexpr float kReturnsWhenStill = 0.18F;
constexpr float kReturnsWhenMoving = 0.24F;
// Shares of the main queue that leave in one turn.
constexpr float kColdWhenStill = 0.25F;
constexpr float kColdWhenMoving = 0.5F;
constexpr float kObjectsInColdShare = 8192;
constexpr float kLeavingsNeededWhenStill = 2.5F;
constexpr double kLongestProbationToPass = ProbationGauge::kLongestShare / 8;

float place_between(float value, float low, float high) {
  return std::clamp((value - low) / (high - low), 0.0F, 1.0F);
}

}  // namespace

Queue Admission::queue_for_returner(std::uint64_t hash, unsigned leavings, std::size_t entry_bytes,
                                    std::uint16_t luck) {
  probation.note_return(hash);
  const float usual = is_main_full_.load(std::memory_order_relaxed)
                          ? leavings_needed_.load(std::memory_order_relaxed)
                          : 1;
  const unsigned needed = size_bias.scale(usual, entry_bytes, luck);
  return leavings >= std::min(needed, Ghosts::kMostLeavings) ? Queue::kMain : Queue::kProbation;
}

void Admission::count_arrival(bool has_ghost) {
  std::uint64_t counts = arrivals_ += 1 + (std::uint64_t{has_ghost} << 32);
  const auto arrivals = static_cast<std::uint32_t>(counts);
  if (arrivals < kArrivalsPerRevision || !arrivals_.compare_exchange_strong(counts, 0)) return;
  const float returns = static_cast<float>(counts >> 32) / static_cast<float>(arrivals);
  const float returning = place_between(returns, kReturnsWhenStill, kReturnsWhenMoving);
  const float cooling = place_between(cold_share_, kColdWhenStill, kColdWhenMoving);
  leavings_needed_ = std::lerp(kLeavingsNeededWhenStill, 1.0F, std::max(returning, cooling));
  // With two, the main queue goes round half as often, and forgets sooner. But objects that came in
  // easily then stay too long, unless those that they displace are cold.
  uses_needed_ = 1 + std::max(1 - returning, cooling);
}

void Admission::learn(const Tally& tally) {
  size_bias.learn(tally.weight, tally.objects);
  probation.note_swept(tally.bytes, tally.objects, tally.used_again);
  publish(lets_pass_, is_main_full_ && probation.share() < kLongestProbationToPass);
}

void Admission::note_main_swept(std::size_t objects, std::size_t cold) {
  cold_share_ = ((cold_share_ * kObjectsInColdShare) + static_cast<float>(cold)) /
                (kObjectsInColdShare + static_cast<float>(objects));
}

void Admission::note_main_full(bool is_full) {
  publish(is_main_full_, is_full);
  publish(lets_pass_, is_full && probation.share() < kLongestProbationToPass);
}

}  // namespace farheap::runtime
