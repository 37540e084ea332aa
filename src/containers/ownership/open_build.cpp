#include "containers/ownership/open_build.hpp"

#include <algorithm>
#include <cstddef>
#include <utility>

#include "base/fork.hpp"

namespace farheap::containers {

OpenBuild::OpenBuild(const MovedFrom::Update* around)
    : moves_(per_process<MovedFrom>().begin(around)),
      outer_(std::exchange(caller_.open_build(), this)) {}

OpenBuild::~OpenBuild() {
  caller_.open_build() = outer_;
  for (const auto& local : kept_) {
    if (local.use_count() == 1 && local->state() == LocalClaim::State::kHeld)
      per_process<MovedFrom>().give_back(moves_, local->claim(), local);
  }
  per_process<MovedFrom>().end(moves_);
}

OpenBuild* OpenBuild::find() {
  runtime::Caller* const caller = runtime::running_caller;
  return caller != nullptr ? static_cast<OpenBuild*>(caller->open_build()) : nullptr;
}

// The arguments come first, and a constructor may go on to make and drop any number of fields.
void OpenBuild::keep(const std::shared_ptr<LocalClaim>& local) {
  constexpr std::size_t kMostKeptClaims = 64;
  if (!is_building_ || kept_.size() == kMostKeptClaims ||
      local->state() != LocalClaim::State::kHeld)
    return;
  if (std::ranges::count(kept_, local) == 0) kept_.push_back(local);
}

void OpenBuild::note_built() {
  is_building_ = false;
  kept_.clear();
}

}  // namespace farheap::containers
