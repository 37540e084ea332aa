// What a fleet's heaps are told to do, and what they answer. Both cross between processes as JSON.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <utility>

#include "base/clock.hpp"
#include "harness/report.hpp"

namespace farheap::bench::fleet {

struct Order {
  enum class Verb : std::uint8_t { kExit, kOpen, kGrow, kServe, kCheck, kDestroy };

  Verb verb = Verb::kExit;
  /// kGrow: the size of a heap of average weight.
  std::uint64_t objects = 0;
  /// kServe: when to stop, and when to save to every server at once, if ever.
  Instant until;
  Instant probe_at;

  Report report() const {
    return Report()
        .set("verb", static_cast<int>(verb))
        .set("objects", objects)
        .set("until", until.time_since_epoch().count())
        .set("probe_at", probe_at.time_since_epoch().count());
  }
  static Order from(const Report& report) {
    const auto instant = [&](const char* name) {
      return Instant(Duration(static_cast<Duration::rep>(report.number(name))));
    };
    return {static_cast<Verb>(static_cast<int>(report.number("verb"))),
            static_cast<std::uint64_t>(report.number("objects")), instant("until"),
            instant("probe_at")};
  }
};

struct Outcome {
  double wrong = 0;
  double accesses = 0;
  double misses = 0;
  double packets = 0;
  double bytes = 0;
  double hedged_reads = 0;
  double refused_heaps = 0;
  double longest_query_ms = 0;
  double longest_flush_ms = 0;
  double longest_probe_ms = 0;

  using Field = std::pair<const char*, double Outcome::*>;
  static constexpr std::array kSums{Field{"wrong", &Outcome::wrong},
                                    Field{"accesses", &Outcome::accesses},
                                    Field{"misses", &Outcome::misses},
                                    Field{"packets", &Outcome::packets},
                                    Field{"bytes", &Outcome::bytes},
                                    Field{"hedged_reads", &Outcome::hedged_reads},
                                    Field{"refused_heaps", &Outcome::refused_heaps}};
  static constexpr std::array kPeaks{Field{"longest_query_ms", &Outcome::longest_query_ms},
                                     Field{"longest_flush_ms", &Outcome::longest_flush_ms},
                                     Field{"longest_probe_ms", &Outcome::longest_probe_ms}};

  Report report() const {
    Report report;
    for (const auto& [name, field] : kSums) report.set(name, this->*field);
    for (const auto& [name, field] : kPeaks) report.set(name, this->*field);
    return report;
  }
  void add(const Report& other) {
    for (const auto& [name, field] : kSums) this->*field += other.number(name);
    for (const auto& [name, field] : kPeaks) {
      this->*field = std::max(this->*field, other.number(name));
    }
  }
  /// The figures of a spell of serving.
  Report traffic(double seconds) const {
    const double count = std::max(accesses, 1.0);
    return Report()
        .set("accesses_per_s", accesses / seconds)
        .set("miss_ratio", misses / count)
        .set("packets_per_access", packets / count)
        .set("bytes_per_access", bytes / count)
        .set("hedged_reads", hedged_reads)
        .set("longest_query_ms", longest_query_ms)
        .set("longest_flush_ms", longest_flush_ms);
  }
};

}  // namespace farheap::bench::fleet
