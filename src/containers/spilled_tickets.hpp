// The tickets of one heap that have stayed unredeemed for long, in a temporary far container.
//
// Some are those of fields that were stored inside a class that hides them, and will never be
// redeemed. Nothing tells them from those of a program that holds many new values.
// Tickets that were issued together share a page. Thread-safe.
#pragma once

#include <cstdint>
#include <mutex>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "farheap/object_space.hpp"
#include "farheap/task.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::containers {

class SpilledTickets {
 public:
  /// Objects with this many consecutive numbers share their pages.
  static constexpr std::uint64_t kObjectsPerPage = 64;

  struct Count {
    std::uint64_t ticket = 0;
    std::uint64_t claims = 0;
  };

  /// One page, held exclusively.
  class Page {
   public:
    explicit Page(WritePin pin) : pin_(std::move(pin)) {}
    /// If it throws, it has added none.
    void add(std::span<const Count> counts);
    bool has(std::uint64_t ticket) const;
    bool try_take(std::uint64_t ticket);

   private:
    std::vector<Count> counts() const;
    void store(std::span<const Count> counts);

    WritePin pin_;
  };

  static std::uint64_t page_number(std::uint64_t ticket);

  explicit SpilledTickets(const ObjectSpace& objects)
      : objects_(unwrap(objects).unowned_handle()) {}

  void prefetch(std::span<const std::uint64_t> page_numbers);
  Page page(std::uint64_t page_number);
  void close();

 private:
  ObjectSpace pages();

  const ObjectSpace objects_;
  Mutex mutex_;
  std::optional<ObjectSpace> pages_;
};

}  // namespace farheap::containers
