// Sends single reads for many clients, and times them with none of its own queueing.
//
// A read is timed from its send call to the kernel's stamp on its reply, so replies are collected
// and checked later. After a stall it does not catch up: a thousand machines would not all stall
// together.
#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/file_descriptor.hpp"
#include "harness/histogram.hpp"
#include "protocol/object.hpp"
#include "transport/endpoint.hpp"
#include "transport/reassembler.hpp"

namespace farheap::bench {

inline constexpr protocol::ContainerId kThinContainer = 100;
inline constexpr std::size_t kThinValueBytes = 256;

inline std::string_view bytes_of_key(const std::uint64_t& key) {
  return {reinterpret_cast<const char*>(&key), sizeof key};
}

/// One client's socket. A value's content follows from its key's hash.
struct ThinLine {
  /// To an echo.
  explicit ThinLine(const transport::Endpoint& server);
  ThinLine(const transport::Endpoint& server, const transport::ChannelKeys& keys,
           std::uint64_t container_seed);

  FileDescriptor socket;
  std::optional<transport::Sealer> sealer;
  std::optional<transport::Reassembler> opener;
  std::uint64_t seed = 0;
};

struct ThinPlan {
  double requests_per_s = 0;
  std::uint64_t keys = 0;
  Instant start;
  Instant timed_from;
  Instant end;
};

struct ThinTimes {
  void merge(const ThinTimes& other);
  /// The median of the slots' p99s, which leaves out the host's rare long stalls.
  double slot_p99_us() const;

  Histogram all;
  std::vector<CoarseHistogram> slots;
  std::uint64_t lost = 0;  ///< Each counts as 50 ms.
  std::uint64_t wrong = 0;
};

class ThinSender {
 public:
  ThinSender(std::span<ThinLine* const> lines, const ThinPlan& plan);

  ThinTimes run(std::uint64_t seed);

 private:
  struct Asked {
    std::uint64_t number = 0;
    std::uint64_t key = 0;
    Instant at;
    std::chrono::system_clock::time_point wall;
  };
  struct Awaited {
    ThinLine* line;
    Instant sent_at;
    Instant look_at;
  };

  void send(ThinLine& line, std::uint64_t key, Instant now);
  /// Takes one reply of the line that has waited longest.
  void collect(Instant now);
  /// Returns what the reply answers, unless that is too old to be known.
  const Asked* check(ThinLine& line, std::span<char> packet);
  const Asked* find(std::uint64_t number) const;
  void record(Instant sent_at, Duration took);

  std::span<ThinLine* const> lines_;
  ThinPlan plan_;
  std::vector<Asked> asked_;  // A ring, by the request's number.
  std::uint64_t next_number_;
  std::deque<Awaited> awaited_;
  ThinTimes times_;
};

}  // namespace farheap::bench
