#include "harness/progress_bar.hpp"

#include <fmt/format.h>
#include <unistd.h>
#include <algorithm>

namespace farheap::bench {
namespace {

std::string_view overwrite() { return ::isatty(STDERR_FILENO) != 0 ? "\r\033[K" : ""; }

}  // namespace

void ProgressBar::show(double fraction, std::string_view detail) {
  if (Clock::now() < next_draw_) return;
  next_draw_ = Clock::now() + std::chrono::milliseconds(50);
  if (!overwrite().empty()) fmt::print(stderr, "{}{}", overwrite(), line(fraction, detail));
}

void ProgressBar::finish(std::string_view detail) const {
  fmt::print(stderr, "{}{}\n", overwrite(), line(1, detail));
}

std::string ProgressBar::line(double fraction, std::string_view detail) const {
  constexpr std::size_t kWidth = 20;
  const auto done = static_cast<std::size_t>(std::clamp(fraction, 0.0, 1.0) * kWidth);
  return fmt::format("  {:<8} [{:<{}}] {}", label_, std::string(done, '#'), kWidth, detail);
}

}  // namespace farheap::bench
