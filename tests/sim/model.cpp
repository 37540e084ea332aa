#include "sim/model.hpp"

#include <algorithm>
#include <ranges>

#include "protocol/object.hpp"

namespace farheap::sim {
namespace {

std::uint64_t digest_of(const Value& value) {
  return value ? protocol::key_hash(0, *value) | 1 : 0;
}

std::string describe(const Value& value) {
  return value ? value->substr(0, value->find(';')) : "nothing";
}

}  // namespace

Model::History& Model::history(Key key) {
  return histories_.try_emplace(key, History{{Moment{}, Entry{.saved = true}}}).first->second;
}

std::vector<Key> Model::keys() const {
  std::vector<Key> keys;
  keys.reserve(histories_.size());
  for (const auto& [key, history] : histories_) keys.push_back(key);
  return keys;
}

std::string Model::fresh_value(Key key, std::size_t bytes) {
  std::string value = fmt::format("{}#{};", key, ++last_call_);
  value.resize(std::max(bytes, value.size()), static_cast<char>(last_call_));
  return value;
}

Model::Moment Model::wrote(std::uint64_t owner, Key key, const Value& value) {
  const Moment moment{owner, ++last_call_};
  history(key)[moment] = {.digest = digest_of(value), .written_at = world_.now()};
  world_.trace("owner {} writes {} to key {} (call {})", owner, describe(value), key, moment.call);
  return moment;
}

bool Model::holds(const History& history, Moment first, Moment end, std::uint64_t digest) {
  return std::any_of(history.lower_bound(first), history.lower_bound(end),
                     [&](const auto& entry) { return entry.second.digest == digest; });
}

void Model::saved(Key key, Moment write) {
  world_.trace("call {} to key {} is saved", write.call, key);
  History& entries = history(key);
  entries.at(write).saved = true;
  entries.at(write).saved_at = world_.now();
  // The news may reach an old owner only after its successor has read the key.
  for (auto later = entries.upper_bound(write); later != entries.end(); ++later) {
    if (later->first.call == 0 && !holds(entries, write, later->first, later->second.digest)) {
      world_.violate(fmt::format("owner {} was told that key {} is saved, but owner {} missed it",
                                 write.owner, key, later->first.owner));
    }
  }
}

Model::Moment Model::oldest_allowed(std::uint64_t owner, Key key) {
  auto entry = history(key).lower_bound({owner + 1, 0});
  while (!(--entry)->second.saved) {
  }
  return entry->first;
}

void Model::observed(std::uint64_t owner, Key key, Moment oldest, const Value& value) {
  ++reads_checked_;
  world_.trace("owner {} reads {} from key {}", owner, describe(value), key);
  History& entries = history(key);
  const Moment arrival{owner, 0};
  const Moment departure{owner + 1, 0};
  const std::uint64_t digest = digest_of(value);
  if (entries.contains(arrival)) oldest = std::max(oldest, arrival);
  if (!holds(entries, oldest, departure, digest)) {
    world_.violate(fmt::format("owner {} read {} from key {}, after call {} of owner {} was saved",
                               owner, describe(value), key, oldest.call, oldest.owner));
  } else if (!holds(entries, arrival, departure, digest)) {
    entries[arrival] = {digest, true, world_.now(), world_.now()};
  }
}

// A write may show from when it is made until a later one is saved.
void Model::observed_at_one_instant(const std::map<Key, std::string>& found, Instant from,
                                    Instant until) {
  for (const auto& [key, value] : found) history(key);
  std::set<Instant> instants{from};
  for (const auto& [key, entries] : histories_) {
    for (const auto& [moment, entry] : entries) {
      if (entry.written_at > from && entry.written_at <= until) instants.insert(entry.written_at);
    }
  }
  for (const auto& [key, entries] : histories_) {
    const Value value = found.contains(key) ? Value(found.at(key)) : std::nullopt;
    std::erase_if(instants, [&, digest = digest_of(value)](Instant instant) {
      for (const auto& [moment, entry] : std::views::reverse(entries)) {
        if (entry.written_at <= instant && entry.digest == digest) return false;
        if (entry.saved && entry.saved_at < instant) break;
      }
      return true;
    });
    if (instants.empty()) {
      return world_.violate(fmt::format("a snapshot is of no one instant, given its {} in key {}",
                                        describe(value), key));
    }
  }
}

bool Model::is_current(Key key, const Value& value) {
  constexpr std::uint64_t kLastOwner = UINT64_MAX - 1;
  return holds(history(key), oldest_allowed(kLastOwner, key), {kLastOwner, 0}, digest_of(value));
}

void Model::take_back_saves(Key key, Instant since) {
  for (auto& [moment, entry] : history(key))
    entry.saved = moment == Moment{} || (entry.saved && entry.saved_at < since);
}

void Model::excuse_until_overwritten(Key key, Instant struck_at) {
  if (std::exchange(ruined_at_[key], struck_at) != struck_at)
    world_.trace("key {} may have no sound copy", key);
}

bool Model::excused(Key key, Instant began, std::uint64_t owner) const {
  const auto ruin = ruined_at_.find(key);
  return excused_.contains(key) ||
         (ruin != ruined_at_.end() && !is_overwritten(key, ruin->second, began, owner));
}

bool Model::is_overwritten(Key key, Instant since, Instant by, std::uint64_t owner) const {
  const auto found = histories_.find(key);
  return found != histories_.end() && std::ranges::any_of(found->second, [&](const auto& each) {
           const auto& [moment, entry] = each;
           return moment.call != 0 && moment.owner <= owner && entry.written_at > since &&
                  entry.saved && entry.saved_at < by;
         });
}

void Model::reported_lost(const protocol::HeapRecord& record, protocol::ShardIndex shard,
                          const std::vector<Key>& keys, Instant began) {
  if (std::ranges::any_of(keys, [&](Key key) { return excused(key, began, record.owner_epoch); }))
    return;
  if (is_in_doubt_ && is_in_doubt_(record, shard)) return;
  world_.violate(fmt::format("DataLost in shard {} for keys {}, of which a copy survives", shard,
                             fmt::join(keys, " ")));
}

}  // namespace farheap::sim
