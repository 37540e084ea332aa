// Parsed fault rules, in the language that fault_injector.hpp describes. Immutable.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.hpp"

namespace farheap::transport {

/// What happens to the traffic in one direction of one link.
struct Impairment {
  /// Delays add up, and chances combine as independent events.
  Impairment& operator+=(const Impairment& other);
  bool operator==(const Impairment&) const = default;

  bool blocked = false;
  Duration delay{};
  Duration jitter{};
  double loss = 0;
  double duplicate = 0;
  double reorder = 0;
  /// Longer datagrams vanish.
  std::uint64_t longest_datagram_bytes = UINT64_MAX;
};

class FaultRules {
 public:
  /// Throws InvalidArgument.
  explicit FaultRules(std::string_view text);

  Impairment toward_listener(std::string_view client, std::string_view listener) const;
  Impairment toward_client(std::string_view client, std::string_view listener) const;
  std::uint64_t seed() const { return seed_; }

 private:
  struct Rule {
    bool covers(std::string_view sender, std::string_view receiver) const;

    std::string from = "*";
    std::string to = "*";
    bool both_ways = false;
    Impairment impairment;
    Duration round_trip{};
  };

  void apply_setting(const std::string& word, Rule& rule);
  Impairment one_way(std::string_view sender, std::string_view receiver) const;

  std::vector<Rule> rules_;
  std::uint64_t seed_ = 0;
};

}  // namespace farheap::transport
