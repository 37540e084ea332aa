// A one-line progress display on standard error. Off a terminal, it prints only the last state.
#pragma once

#include <string>
#include <string_view>
#include <utility>

#include "base/clock.hpp"

namespace farheap::bench {

class ProgressBar {
 public:
  explicit ProgressBar(std::string label) : label_(std::move(label)) {}

  /// Cheap to call often.
  void show(double fraction, std::string_view detail = {});
  void finish(std::string_view detail) const;

 private:
  std::string line(double fraction, std::string_view detail) const;

  std::string label_;
  Instant next_draw_;
};

}  // namespace farheap::bench
