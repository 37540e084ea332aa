#include "containers/ownership/kept_names.hpp"

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <cstddef>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "base/fork.hpp"
#include "base/pause_point.hpp"
#include "base/spin_lock.hpp"
#include "containers/ownership/local_claims.hpp"

namespace farheap::containers {
namespace {

// A scan reads a line again after each write to it, and only naming drops the repeats.
constexpr std::size_t kMostWaitingBytes = std::size_t{256} << 10;
// An older release may have stored a field with flags in the rest of its object's number.
constexpr std::size_t kPlainNumberBytes = 6;

struct WaitingRuns {
  /// It also guards the members of each `NamedValues` that has been given a run.
  SpinLock lock;
  absl::flat_hash_set<NamedValues*> holders;
  std::atomic<std::size_t> count{0};
};

}  // namespace

class NamedValues {
 public:
  explicit NamedValues(detail::ListClaims list) : list_(list) {}
  NamedValues(const NamedValues&) = delete;
  NamedValues& operator=(const NamedValues&) = delete;
  ~NamedValues() {
    auto& runs = per_process<WaitingRuns>();
    const std::lock_guard lock(runs.lock);
    runs.count -= runs.holders.erase(this);
  }

  void name(std::string_view value) {
    listed_.clear();
    list_(value, listed_);
    for (const detail::Claim& claim : listed_)
      names_.try_emplace(claim.id, claim.id).first->second.keep_only_until_close();
  }
  void add_run(std::string_view values, std::size_t value_bytes) {
    auto& runs = per_process<WaitingRuns>();
    const std::lock_guard lock(runs.lock);
    if (waiting_.size() > kMostWaitingBytes) name_waiting();
    value_bytes_ = value_bytes;
    waiting_.append(values);
    if (runs.holders.insert(this).second) ++runs.count;
  }
  void name_values_with(ObjectId object) {
    const std::string_view number = object.key().substr(0, kPlainNumberBytes);
    for (std::size_t at = waiting_.find(number); at != std::string::npos;
         at = waiting_.find(number, at)) {
      at -= at % value_bytes_;
      name(std::string_view(waiting_).substr(at, value_bytes_));
      at += value_bytes_;
    }
  }

 private:
  void name_waiting() {
    for (std::string_view rest = waiting_; !rest.empty(); rest.remove_prefix(value_bytes_))
      name(rest.substr(0, value_bytes_));
    waiting_.clear();
  }

  const detail::ListClaims list_;
  std::string waiting_;
  std::size_t value_bytes_ = 0;
  std::vector<detail::Claim> listed_;
  std::map<ObjectId, KeptName> names_;
};

void name_in_waiting_runs(ObjectId object) {
  auto& runs = per_process<WaitingRuns>();
  if (runs.count == 0) return;
  const std::lock_guard lock(runs.lock);
  for (NamedValues* const holder : runs.holders) holder->name_values_with(object);
}

}  // namespace farheap::containers

namespace farheap::detail {

void KeptNames::add(std::string_view value) {
  if (list_ == nullptr) return;
  if (!names_) names_ = std::make_shared<containers::NamedValues>(list_);
  names_->name(value);
}

void KeptNames::add_run(std::string_view values, std::size_t value_bytes) {
  if (list_ == nullptr) return;
  pause_point("owners.naming");
  if (!names_) names_ = std::make_shared<containers::NamedValues>(list_);
  names_->add_run(values, value_bytes);
}

}  // namespace farheap::detail
