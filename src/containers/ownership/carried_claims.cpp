#include "containers/ownership/carried_claims.hpp"

#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/pause_point.hpp"
#include "containers/common/bytes_of.hpp"
#include "containers/ownership/owner_marks.hpp"
#include "farheap/codec.hpp"
#include "farheap/ptr.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::containers {
namespace {
using MarkNumber = Stored<std::uint64_t>;
constexpr std::size_t kEntriesPerFetch = 256;
}  // namespace

void CarriedClaims::start(const ObjectSpace& objects, const runtime::Space* successor) {
  const std::lock_guard extending(extending_mutex_);
  start_here(objects, successor);
  own_successors_.insert(successor);
}

void CarriedClaims::start_here(const ObjectSpace& objects, const runtime::Space* successor) {
  const std::lock_guard lock(mutex_);
  if (migrations_ == 0) {
    if (list_) settle_list();
    set_list(objects.make_temporary());
  }
  const std::lock_guard for_writers(writers_mutex_);
  successors_.insert(successor);
  ++migrations_;
}

void CarriedClaims::end(std::uint64_t heap, const runtime::Space* successor) {
  end_after_frees(heap, &CarriedClaims::end_with_extensions, successor);
}

void CarriedClaims::end_after_frees(std::uint64_t heap, End how, const runtime::Space* successor) {
  const auto attempt = [](FunctionRef<void()> step) {
    try {
      step();
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
      // What is left can only leak.
    }
  };
  // A copy that is dropped only after the end would leave its object in doubt.
  attempt([&] { unwrap(detail::objects_of(heap)).heap().catalog().await_pending_frees(); });
  attempt([&] { (OwnerMarks::of_heap(heap).carried().*how)(successor); });
}

void CarriedClaims::end_with_extensions(const runtime::Space* successor) {
  const std::lock_guard extending(extending_mutex_);
  own_successors_.erase(own_successors_.find(successor));
  for (const auto& [heap, started_with] : std::exchange(extended_to_, {}))
    end_after_frees(heap, &CarriedClaims::end_here, started_with);
  end_here(successor);
}

void CarriedClaims::end_here(const runtime::Space* successor) {
  const std::lock_guard lock(mutex_);
  {
    const std::lock_guard for_writers(writers_mutex_);
    successors_.erase(successors_.find(successor));
  }
  if (--migrations_ == 0) settle_list();
}

void CarriedClaims::extend_to(std::uint64_t heap) {
  if (!is_migrating()) return;
  const std::lock_guard extending(extending_mutex_);
  if (own_successors_.empty() || extended_to_.contains(heap)) return;
  const runtime::Space* const successor = *own_successors_.begin();
  OwnerMarks::of_heap(heap).carried().start_here(detail::objects_of(heap), successor);
  extended_to_.emplace(heap, successor);
}

// An object is in doubt before its entry or its mark goes.
void CarriedClaims::settle_list() {
  pause_point("carried.settling");
  for (ObjectScan scan = list_->scan(); scan.next();) {
    const std::uint64_t object = Stored<std::uint64_t>::load(scan.key());
    marks_.put_in_doubt(object);
    if (!scan.value().empty()) marks_.remove_lone_mark(object, MarkNumber::load(scan.value()));
  }
  if (replacements_ != 0) {
    marks_.for_each_lone_mark(replacement_number_, [this](std::uint64_t object) {
      marks_.put_in_doubt(object);
      try_take_replacement(object);
    });
  }
  replacement_number_ = 0;
  set_list(std::nullopt);
}

void CarriedClaims::set_list(std::optional<ObjectSpace> next) {
  const std::lock_guard lock(writers_mutex_);
  list_.swap(next);
  has_list_ = list_.has_value();
}

std::optional<ObjectSpace> CarriedClaims::list() {
  const std::lock_guard lock(writers_mutex_);
  return list_;
}

bool CarriedClaims::try_add(ObjectId id) {
  const std::optional<ObjectSpace> listed = list();
  if (!listed || !is_migrating()) return false;
  if (replacements_ != 0 && marks_.has_lone_mark(id.number, replacement_number_)) return false;
  return listed->insert(id.key(), {});
}

bool CarriedClaims::try_take_listed(ObjectId id) {
  const std::optional<ObjectSpace> listed = list();
  if (!listed) return false;
  WritePin entry = listed->write(id.key(), Access::kOnce);
  if (!entry.exists()) return try_take_replacement(id.number);
  if (!entry.view().empty()) marks_.remove_lone_mark(id.number, MarkNumber::load(entry.view()));
  entry.erase();
  return true;
}

bool CarriedClaims::try_take_replacement(std::uint64_t object) {
  if (replacements_ == 0 || !marks_.try_remove_lone_mark(object, replacement_number_)) return false;
  --replacements_;
  return true;
}

bool CarriedClaims::outlasts_crash(const runtime::Space* holder) {
  const std::lock_guard lock(writers_mutex_);
  return holder == nullptr || (holder->is_flushed() && !successors_.contains(holder));
}

void CarriedClaims::mark_if_exposed(ObjectId id, const runtime::Space* holder) {
  const std::optional<ObjectSpace> listed = list();
  if (listed && outlasts_crash(holder)) mark_listed(*listed, id.number);
}

void CarriedClaims::mark_listed(const ObjectSpace& listed, std::uint64_t object) {
  WritePin entry = listed.write(bytes_of(object), Access::kOnce);
  if (!entry.exists() || !entry.view().empty()) return;
  entry.assign(bytes_of(marks_.add_lone_mark(object)));
}

void CarriedClaims::replace_by_mark(const ObjectSpace& listed, std::uint64_t object) {
  WritePin entry = listed.write(bytes_of(object), Access::kOnce);
  if (!entry.exists() || !entry.view().empty()) return;
  if (!marks_.try_add_lone_mark(object, replacement_number_))
    return entry.assign(bytes_of(marks_.add_lone_mark(object)));
  ++replacements_;
  entry.erase();
}

void CarriedClaims::mark_all() {
  const std::lock_guard extending(extending_mutex_);
  for (const auto& [heap, started_with] : extended_to_)
    OwnerMarks::of_heap(heap).carried().mark_all_here();
  mark_all_here();
}

void CarriedClaims::mark_all_here() {
  const std::optional<ObjectSpace> listed = list();
  if (!listed) return;
  std::uint64_t none = 0;
  replacement_number_.compare_exchange_strong(none, marks_.new_lone_number());
  ObjectScan scan = listed->scan(/*keys_only=*/true);
  for (bool more = true; more;) {
    std::vector<std::string> keys;
    while (keys.size() < kEntriesPerFetch && (more = scan.next())) keys.emplace_back(scan.key());
    listed->prefetch(std::vector<std::string_view>(keys.begin(), keys.end()), Access::kOnce);
    for (const std::string& key : keys) replace_by_mark(*listed, Stored<std::uint64_t>::load(key));
  }
  unwrap(*listed).heap().save_queued();
}

}  // namespace farheap::containers
