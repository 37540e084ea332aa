#include "runtime/catalog/old_values.hpp"

#include <iterator>

#include "farheap/errors.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kBudgetBytesPerOldByte = 8;

std::size_t bytes_of_old_value(std::string_view key, const OldValues::Value& value) {
  constexpr std::size_t kNodeBytes = 144;
  return kNodeBytes + key.size() + (value ? value->size() : 0);
}

}  // namespace

OldValues::OldValues(Space& space, bool may_read_again)
    : space_(&space),
      seed_(space.seed()),
      heap_(space.heap()),
      may_read_again_(may_read_again),
      passed_below_(heap_.shard_count()) {}

OldValues::~OldValues() { forget(values_.begin(), values_.end()); }

OldValues::Place OldValues::place_of(std::string_view key) const {
  const std::uint64_t hash = protocol::key_hash(seed_, key);
  return {heap_.shard_of(hash), hash, std::string(key)};
}

void OldValues::keep(const Space& space, std::string_view key,
                     std::optional<std::string_view> value) {
  if (&space != space_) return;
  const Place place = place_of(key);
  const auto& [shard, hash, own_key] = place;
  const std::lock_guard lock(mutex_);
  if (has_overflowed_ || hash < passed_below_[shard]) return;
  if (!may_read_again_ && passed_hashes_.contains(hash)) return;
  const auto [kept, is_new] = values_.try_emplace(place, value);
  if (!is_new) return;
  const std::size_t bytes = bytes_of_old_value(key, kept->second);
  bytes_ += bytes;
  heap_.budget().charge(static_cast<std::int64_t>(bytes));
  has_overflowed_ = bytes_ > heap_.budget().limit_bytes() / kBudgetBytesPerOldByte;
  if (has_overflowed_) forget(values_.begin(), values_.end());
}

void OldValues::forget(Values::const_iterator first, Values::const_iterator last) {
  for (; first != last; first = values_.erase(first)) {
    const std::size_t bytes =
        bytes_of_old_value(std::get<std::string>(first->first), first->second);
    bytes_ -= bytes;
    heap_.budget().charge(-static_cast<std::int64_t>(bytes));
  }
}

std::unique_lock<std::mutex> OldValues::lock_if_whole() const {
  std::unique_lock lock(mutex_);
  if (!has_overflowed_) return lock;
  throw BudgetExceeded(
      "during this query, groups have changed more of its map than an eighth of the budget can "
      "remember; run it again at a quieter time, or raise the budget");
}

std::pair<OldValues::Values::const_iterator, OldValues::Values::const_iterator> OldValues::find(
    const Page& page) const {
  return {values_.lower_bound(Place(page.shard, page.from, "")),
          values_.lower_bound(page.until ? Place(page.shard, *page.until, "")
                                         : Place(page.shard + 1, 0, ""))};
}

bool OldValues::has_any(const Page& page) const {
  const auto lock = lock_if_whole();
  const auto [first, last] = find(page);
  return first != last;
}

OldValues::Entries OldValues::of(const Page& page) const {
  const auto lock = lock_if_whole();
  Entries entries;
  for (auto [each, last] = find(page); each != last; ++each)
    entries.emplace(std::get<std::string>(each->first), each->second);
  return entries;
}

std::optional<OldValues::Value> OldValues::of(std::string_view key) const {
  const auto lock = lock_if_whole();
  const auto found = values_.find(place_of(key));
  if (found == values_.end()) return std::nullopt;
  return std::make_optional(found->second);
}

void OldValues::pass(const Page& page) {
  if (may_read_again_) return;
  const std::lock_guard lock(mutex_);
  passed_below_[page.shard] = page.until.value_or(UINT64_MAX);
  const auto [first, last] = find(page);
  forget(first, last);
}

std::optional<OldValues::Value> OldValues::pass(std::string_view key) {
  const auto lock = lock_if_whole();
  passed_hashes_.insert(protocol::key_hash(seed_, key));
  const auto found = values_.empty() ? values_.end() : values_.find(place_of(key));
  if (found == values_.end()) return std::nullopt;
  auto value = std::make_optional(found->second);
  if (!may_read_again_) forget(found, std::next(found));
  return value;
}

OldValues::Entries OldValues::pass_rest() {
  const auto lock = lock_if_whole();
  Entries entries;
  for (const auto& [place, value] : values_) {
    const auto& [shard, hash, key] = place;
    if (!passed_hashes_.contains(hash)) entries.emplace(key, value);
  }
  if (may_read_again_) passed_hashes_.clear();
  return entries;
}

void Queries::add(std::span<const std::shared_ptr<OldValues>> queries) {
  const std::lock_guard lock(mutex_);
  queries_.insert(queries_.end(), queries.begin(), queries.end());
  forget_ended();
}

void Queries::for_each(FunctionRef<void(OldValues&)> visit) {
  const std::lock_guard lock(mutex_);
  for (const auto& query : queries_) {
    if (const auto running = query.lock()) visit(*running);
  }
  forget_ended();
}

void Queries::forget_ended() {
  std::erase_if(queries_, [](const auto& query) { return query.expired(); });
  any_ = !queries_.empty();
}

}  // namespace farheap::runtime
