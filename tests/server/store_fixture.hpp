// A store with one table, and shorthand for writing to it.
#pragma once

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <string>

#include "server/store/table.hpp"

namespace farheap::server {

/// Bytes that depend on the seed at every position, so that a mix of two values shows.
inline std::string patterned(std::uint64_t seed, std::size_t size) {
  std::string bytes(size, '\0');
  for (std::size_t i = 0; i < size; ++i) bytes[i] = static_cast<char>(seed + i + (i >> 8));
  return bytes;
}

inline std::size_t resident_bytes(char* start, std::size_t bytes) {
  std::vector<unsigned char> resident(bytes / ::getpagesize());
  EXPECT_EQ(::mincore(start, bytes, resident.data()), 0);
  return bytes - (std::ranges::count(resident, 0) * ::getpagesize());
}

class TestTable {
 public:
  explicit TestTable(std::size_t lanes = 1, HashRange range = {},
                     std::uint64_t capacity_bytes = std::uint64_t{1} << 30)
      : store({.capacity_bytes = capacity_bytes, .lanes = lanes}),
        table(Table::make(store, 7, range)) {
    lane().enter();
  }

  Lane& lane() { return store.lane(0); }

  void put(std::string_view key, std::string_view value) {
    table->merge(lane(), {table->hash_of(key), key, value, {1, ++number}});
    lane().quiesce();
  }

  void erase(std::string_view key) {
    table->merge(lane(), {table->hash_of(key), key, {}, {1, ++number}, 0, true});
    table->forget(lane(), table->hash_of(key), key, {1, number});
    lane().quiesce();
  }

  std::optional<std::string> get(std::string_view key) const {
    const Object* object = table->find(table->hash_of(key), key);
    if (object == nullptr || object->erased()) return std::nullopt;
    std::string scratch;
    return std::string(object->value(scratch));
  }

  void settle() {
    for (bool more = true; more; lane().quiesce()) more = lane().tidy();
  }

  Store store;
  std::unique_ptr<Table> table;
  std::uint64_t number = 0;
};

}  // namespace farheap::server
