// The main job's companions, and lists of runs such as "main@2e6,flat@search,far@max".
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.hpp"
#include "job/traffic.hpp"

namespace farheap::bench {

struct Companion {
  enum class Event : std::uint8_t {
    kNone,
    kKillServer,
    kPauseServer,
    kStutterServer,
    kSlowLink,
    kRollingRestart
  };

  /// What is loaded in place of the usual values.
  struct Values {
    std::uint64_t mean_bytes;
    double sigma;
    bool operator==(const Values&) const = default;
  };

  /// "tasks+NAME" is that companion in tasks, and likewise for the other kinds of task and thread.
  /// "overload+NAME" follows an overload. Throws `InvalidArgument`, listing the names.
  static Companion named(std::string_view name);

  std::string name;
  Mix mix;
  /// In place of the usual injected delay.
  std::optional<Duration> delay;
  Event event = Event::kNone;
  std::optional<Values> values;
};

struct RunRequest {
  Companion companion;
  bool search = false;
  /// Zero is flat out.
  double accesses_per_s = 0;
};

/// An item with no "NAME@" takes `usual`. Throws `InvalidArgument`.
std::vector<RunRequest> parse_runs(const std::string& text, const Companion& usual);

}  // namespace farheap::bench
