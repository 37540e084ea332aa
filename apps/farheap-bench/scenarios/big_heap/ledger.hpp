// What the checker must still know after its process is killed, in a file that is mapped shared.
//
// It holds each key's count of writes, and a list of the writes begun since the last flush. A key
// on that list may come back at any version from its flushed one to its last. All others are exact.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "job/checker.hpp"

namespace farheap::bench::big_heap {

class Ledger {
 public:
  struct Unflushed {
    std::uint64_t rank = 0;
    Checker::Version flushed = 0;
    std::uint64_t writes = 0;
  };

  /// An empty path keeps it in memory, for this process and those that it forks.
  static Ledger create(const std::string& path, std::uint64_t keys, std::uint64_t value_bytes);
  static Ledger open(const std::string& path);
  Ledger(const Ledger&) = delete;
  Ledger& operator=(const Ledger&) = delete;
  ~Ledger();

  std::uint64_t value_bytes() const;
  std::span<Checker::Version> versions() const;

  /// Call it before a write begins, with the key's version at that time. Thread-safe. Returns false
  /// if the list is full, and the write must then not be made.
  bool note_unflushed(std::uint64_t rank, Checker::Version version) const;
  std::vector<Unflushed> unflushed() const;

 private:
  struct Head;

  explicit Ledger(std::span<char> memory) : memory_(memory) {}
  Head& head() const;

  std::span<char> memory_;
};

}  // namespace farheap::bench::big_heap
