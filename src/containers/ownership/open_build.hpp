// The state behind `detail::ValueBuild`. It is no write, so it holds back no stored value's frees.
#pragma once

#include <memory>
#include <vector>

#include "containers/ownership/moved_from.hpp"
#include "runtime/interface/caller.hpp"

namespace farheap::containers {

class OpenBuild {
 public:
  /// `around` is null unless the caller is in an update or another build.
  explicit OpenBuild(const MovedFrom::Update* around);
  OpenBuild(const OpenBuild&) = delete;
  OpenBuild& operator=(const OpenBuild&) = delete;
  ~OpenBuild();

  /// The caller's innermost, or null.
  static OpenBuild* find();

  const MovedFrom::Update& moves() const { return moves_; }
  /// A part of the value may get this claim, and would end it if a later part threw.
  void keep(const std::shared_ptr<LocalClaim>& local);
  void note_built();

 private:
  runtime::Caller& caller_ = runtime::Caller::current();
  const MovedFrom::Update moves_;
  void* const outer_;
  bool is_building_ = true;
  std::vector<std::shared_ptr<LocalClaim>> kept_;
};

}  // namespace farheap::containers
