#include "faults/table.hpp"

namespace farheap::faults {
namespace {

chaos::Key key_at(std::uint32_t index) { return {.index = index & chaos::Key::kMaxIndex}; }

}  // namespace

Heap open_heap(HeapOptions options, std::string_view name) {
  options.runtime = Runtime({.budget_bytes = kBudgetBytes});
  return Heap::open(name, options);
}

Table::Table(Heap& heap, std::size_t value_bytes)
    : heap_(heap),
      value_bytes_(value_bytes),
      map_(heap.root<decltype(map_)>("table of " + std::to_string(value_bytes))) {}

std::string Table::value(std::uint32_t key, Version version) const {
  return chaos::make_value(key_at(key), version, value_bytes_);
}

void Table::write(Keys keys, Version version) {
  for (std::uint32_t key = keys.begin; key < keys.end; ++key) {
    if (version == kAbsent) {
      map_.discard(key);
    } else {
      map_.put(key, value(key, version));
    }
  }
}

Keys Table::fill_pool(Version version, std::uint32_t first) {
  Keys keys{first, first};
  try {
    for (;; ++keys.end) map_.put(keys.end, value(keys.end, version));
  } catch (const PoolFull&) {
    return keys;
  }
}

void Table::push_out(Keys keys) {
  heap_.flush();
  for (std::uint32_t key = keys.begin; key < keys.end; ++key) map_.ref(key).evict();
}

std::size_t Table::count_local(Keys keys) const {
  std::size_t count = 0;
  for (std::uint32_t key = keys.begin; key < keys.end; ++key)
    count += map_.ref(key).is_local() ? 1 : 0;
  return count;
}

Version Table::read(std::uint32_t key) const {
  try {
    const ReadGuard<std::string> found = map_.find(key);
    return found ? chaos::token_of(key_at(key), *found, value_bytes_) : kAbsent;
  } catch (const DataLost&) {
    return kLost;
  } catch (const Unavailable&) {
    return kUnreachable;
  }
}

std::vector<Version> Table::read(Keys keys) const {
  constexpr std::size_t kReadsAtOnce = 32;
  std::vector<Version> versions(keys.size(), kUnreachable);
  std::uint32_t next = keys.begin;
  TaskGroup tasks;
  for (std::size_t i = 0; i < kReadsAtOnce; ++i) {
    tasks.spawn([&] {
      while (next < keys.end) {
        const std::uint32_t key = next++;
        versions[key - keys.begin] = read(key);
        // Waiting out the deadline for every other key would tell no more.
        if (versions[key - keys.begin] == kUnreachable) next = keys.end;
      }
    });
  }
  tasks.wait();
  return versions;
}

Tally Table::tally(Keys keys) const {
  Tally tally;
  for (const Version version : read(keys)) ++tally[version];
  return tally;
}

}  // namespace farheap::faults
