#include "transport/fault_rules.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>

#include "base/units.hpp"
#include "farheap/errors.hpp"

namespace farheap::transport {
namespace {

constexpr Duration kLongestDelay = std::chrono::hours(1);

bool matches(std::string_view pattern, std::string_view name) {
  return pattern.ends_with('*') ? name.starts_with(pattern.substr(0, pattern.size() - 1))
                                : name == pattern;
}

double parse_chance(const std::string& text) {
  double chance = 0;
  if (absl::SimpleAtod(text, &chance) && chance >= 0 && chance <= 1) return chance;
  throw InvalidArgument(fmt::format("\"{}\" in a fault rule is not a chance from 0 to 1", text));
}

double either(double first, double second) { return 1 - ((1 - first) * (1 - second)); }

}  // namespace

Impairment& Impairment::operator+=(const Impairment& other) {
  blocked |= other.blocked;
  delay = std::min(delay + other.delay, kLongestDelay);
  jitter = std::min(jitter + other.jitter, kLongestDelay);
  loss = either(loss, other.loss);
  duplicate = either(duplicate, other.duplicate);
  reorder = either(reorder, other.reorder);
  longest_datagram_bytes = std::min(longest_datagram_bytes, other.longest_datagram_bytes);
  return *this;
}

FaultRules::FaultRules(std::string_view text) {
  const std::vector<std::string> lines =
      absl::StrSplit(std::string(text), absl::ByAnyChar(";\n"), absl::SkipWhitespace());
  for (const std::string& line : lines) {
    const std::vector<std::string> words =
        absl::StrSplit(line, absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
    Rule& rule = rules_.emplace_back();
    for (const std::string& word : words) apply_setting(word, rule);
  }
}

void FaultRules::apply_setting(const std::string& word, Rule& rule) {
  const std::pair<std::string, std::string> setting = absl::StrSplit(word, absl::MaxSplits('=', 1));
  const auto& [name, value] = setting;
  if (word == "block") {
    rule.impairment.blocked = true;
  } else if ((name == "from" || name == "between") && !value.empty()) {
    rule.from = value;
    rule.both_ways = name == "between";
  } else if ((name == "to" || name == "and") && !value.empty()) {
    rule.to = value;
  } else if (name == "round_trip") {
    rule.round_trip = parse_duration(value);
  } else if (name == "delay") {
    rule.impairment.delay = parse_duration(value);
  } else if (name == "jitter") {
    rule.impairment.jitter = parse_duration(value);
  } else if (name == "loss") {
    rule.impairment.loss = parse_chance(value);
  } else if (name == "duplicate") {
    rule.impairment.duplicate = parse_chance(value);
  } else if (name == "reorder") {
    rule.impairment.reorder = parse_chance(value);
  } else if (name == "longest_datagram") {
    rule.impairment.longest_datagram_bytes = parse_bytes(value);
  } else if (name != "seed" || !absl::SimpleAtoi(value, &seed_)) {
    throw InvalidArgument(
        fmt::format("\"{}\" is not a fault setting: use from=, to=, between=, and=, block, "
                    "round_trip=, delay=, jitter=, loss=, duplicate=, reorder=, "
                    "longest_datagram= or seed=",
                    word));
  }
}

bool FaultRules::Rule::covers(std::string_view sender, std::string_view receiver) const {
  return (matches(from, sender) && matches(to, receiver)) ||
         (both_ways && matches(to, sender) && matches(from, receiver));
}

Impairment FaultRules::one_way(std::string_view sender, std::string_view receiver) const {
  Impairment total;
  for (const Rule& rule : rules_) {
    if (rule.covers(sender, receiver)) total += rule.impairment;
  }
  return total;
}

Impairment FaultRules::toward_listener(std::string_view client, std::string_view listener) const {
  return one_way(client, listener);
}

Impairment FaultRules::toward_client(std::string_view client, std::string_view listener) const {
  Impairment total = one_way(listener, client);
  for (const Rule& rule : rules_) {
    if (rule.covers(client, listener) || rule.covers(listener, client)) {
      total += {.delay = rule.round_trip};
    }
  }
  return total;
}

}  // namespace farheap::transport
