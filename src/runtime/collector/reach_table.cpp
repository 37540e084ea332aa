#include "runtime/collector/reach_table.hpp"

#include <bit>
#include <mutex>
#include <utility>

namespace farheap::runtime {
namespace {

// With its key, its byte of the table's control and its place in the list of words to follow.
constexpr std::size_t kBytesPerSlot = 33;
constexpr std::size_t kMostSlotsPerWord = 2;

}  // namespace

ReachTable::ReachTable(Budget& budget, std::size_t most_bytes) : budget_(budget) {
  for (Shard& shard : shards_) {
    shard.most_words = most_bytes / kShards / kBytesPerSlot / kMostSlotsPerWord;
  }
}

void ReachTable::Neighbours::for_each(FunctionRef<void(std::uint64_t)> visit) const {
  for (std::uint64_t left = bits; left != 0; left &= left - 1) {
    visit((word * kIdsPerWord) + static_cast<std::uint64_t>(std::countr_zero(left)));
  }
}

ReachTable::Word* ReachTable::find_word(Shard& shard, std::uint64_t object, bool may_add) {
  const auto found = shard.words.find(object / kIdsPerWord);
  if (found != shard.words.end()) return &found->second;
  if (!may_add) return nullptr;
  if (shard.words.size() >= shard.most_words) {
    has_overflowed_ = true;
    return nullptr;
  }
  Word& added = shard.words[object / kIdsPerWord];
  const auto bytes = static_cast<std::int64_t>(shard.words.capacity() * kBytesPerSlot);
  if (bytes != shard.charged_bytes)
    budget_.charge(bytes - std::exchange(shard.charged_bytes, bytes));
  return &added;
}

void ReachTable::reach(std::uint64_t object, bool may_become_candidate) {
  Shard& shard = shard_of(object);
  const std::lock_guard lock(shard.lock);
  Word* const word = find_word(shard, object, may_become_candidate);
  if (word == nullptr) return;
  if ((word->candidates & bit_of(object)) != 0 && (word->candidates & word->reached) == 0) {
    shard.to_follow.push_back(object / kIdsPerWord);
  }
  word->reached |= bit_of(object);
}

bool ReachTable::try_add_candidate(std::uint64_t object) {
  Shard& shard = shard_of(object);
  const std::lock_guard lock(shard.lock);
  Word* const word = find_word(shard, object, /*may_add=*/true);
  if (word == nullptr || (word->reached & bit_of(object)) != 0) return false;
  word->candidates |= bit_of(object);
  return true;
}

bool ReachTable::is_unreached_candidate(std::uint64_t object) {
  Shard& shard = shard_of(object);
  const std::lock_guard lock(shard.lock);
  const Word* const word = find_word(shard, object, /*may_add=*/false);
  return word != nullptr && (word->candidates & ~word->reached & bit_of(object)) != 0;
}

bool ReachTable::is_reached(std::uint64_t object) {
  Shard& shard = shard_of(object);
  const std::lock_guard lock(shard.lock);
  const Word* const word = find_word(shard, object, /*may_add=*/false);
  return word != nullptr && (word->reached & bit_of(object)) != 0;
}

bool ReachTable::covers(std::uint64_t object) {
  Shard& shard = shard_of(object);
  const std::lock_guard lock(shard.lock);
  return find_word(shard, object, /*may_add=*/false) != nullptr;
}

std::vector<std::uint64_t> ReachTable::take_reached(std::size_t wanted) {
  std::vector<std::uint64_t> objects;
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.lock);
    for (; !shard.to_follow.empty() && objects.size() < wanted; shard.to_follow.pop_back()) {
      Word& word = shard.words.at(shard.to_follow.back());
      Neighbours{shard.to_follow.back(), word.candidates & word.reached}.for_each(
          [&](std::uint64_t object) { objects.push_back(object); });
      word.candidates &= ~word.reached;
    }
  }
  return objects;
}

std::vector<ReachTable::Neighbours> ReachTable::unreached(std::size_t shard_number) {
  std::vector<Neighbours> found;
  Shard& shard = shards_.at(shard_number);
  const std::lock_guard lock(shard.lock);
  for (const auto& [number, word] : shard.words) {
    const std::uint64_t bits = word.candidates & ~word.reached;
    if (bits != 0) found.push_back({number, bits});
  }
  return found;
}

void ReachTable::take_unreached(std::size_t shard_number, FunctionRef<void(std::uint64_t)> visit) {
  Shard& shard = shards_.at(shard_number);
  for (const Neighbours& some : unreached(shard_number)) {
    some.for_each(visit);
    const std::lock_guard lock(shard.lock);
    shard.words.at(some.word).candidates &= ~some.bits;
  }
}

void ReachTable::close() {
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.lock);
    shard.most_words = 0;
    shard.words = decltype(shard.words)();
    shard.to_follow = std::vector<std::uint64_t>();
    budget_.charge(-std::exchange(shard.charged_bytes, 0));
  }
}

}  // namespace farheap::runtime
