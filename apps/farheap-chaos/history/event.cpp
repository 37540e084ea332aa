#include "history/event.hpp"

#include <fmt/format.h>

#include <array>
#include <chrono>

namespace farheap::chaos {
namespace {

std::string describe_token(Token token) {
  if (token == kAbsent) return "nothing";
  if (token == kTorn) return "a torn value";
  if (token == kDangling) return "a dangling pointer";
  return fmt::format("#{}", token);
}

}  // namespace

WallTime wall_time() {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::microseconds>(now).count();
}

std::string_view name_of(Container container) {
  static constexpr std::array kNames{
      "map",    "pointers", "owners",  "vector", "cache",  "queues", "lists",  "frames",
      "fields", "piles",    "orders",  "sizes",  "swings", "locals", "guards", "expiries",
      "young",  "bulk",     "appends", "groups", "tree",   "clears", "visits", "linked"};
  return kNames.at(static_cast<std::size_t>(container));
}

std::string_view name_of(Call call) {
  static constexpr std::array kNames{"open",      "flush", "read",  "put",   "update", "erase",
                                     "save",      "make",  "probe", "other", "scan",   "scanned",
                                     "rearrange", "sort",  "local", "pop",   "front",  "share",
                                     "exclude",   "claim", "fork",  "touch"};
  return kNames.at(static_cast<std::size_t>(call));
}

std::string_view name_of(Outcome outcome) {
  static constexpr std::array kNames{"unwritten",   "begun",       "ok",        "declined",
                                     "Unavailable", "PoolFull",    "HeapInUse", "Fenced",
                                     "DataLost",    "other error", "unknown"};
  return kNames.at(static_cast<std::size_t>(outcome));
}

std::string describe(Position position, const Event& event) {
  std::string text =
      fmt::format("#{} at {:.3f} owner {} {}", position, static_cast<double>(event.time) / 1e6,
                  event.owner, name_of(event.call));
  if (in_container(event.call)) {
    text += fmt::format(" {}[{}]", name_of(event.key.container), +event.key.index);
  }
  text += fmt::format(": {}", name_of(event.outcome));
  if (event.outcome == Outcome::kBegun) return text;
  text += fmt::format(", began #{}", event.began);
  const bool sees = event.call == Call::kRead || event.call == Call::kUpdate ||
                    event.call == Call::kScanned || event.seen != kAbsent;
  if (sees && event.outcome == Outcome::kOk) text += ", saw " + describe_token(event.seen);
  return text;
}

}  // namespace farheap::chaos
