// Objects that a barrier will find by their keys, in a list that is charged to the budget.
#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <string>
#include <utility>

#include "runtime/interface/plain_free.hpp"
#include "runtime/memory/arena.hpp"
#include "runtime/write_back/saved_container.hpp"

namespace farheap::runtime {

struct ListedObject {
  SavedContainer* container;
  std::string key;
  /// For an erasure, what tells it from others of the same key.
  std::uint32_t serial = 0;
  PlainFree free = PlainFree::kNone;
};

/// What some lists take from the budget together. Thread-safe.
class ListedBytes {
 public:
  explicit ListedBytes(Arena& arena) : arena_(arena) {}

  std::int64_t total() const { return total_.load(); }
  void add(std::int64_t bytes) {
    total_ += bytes;
    arena_.charge(bytes);
  }

 private:
  Arena& arena_;
  std::atomic<std::int64_t> total_{0};
};

/// One thread at a time may use it.
class ObjectList {
 public:
  explicit ObjectList(ListedBytes& account) : account_(&account) {}
  ObjectList(const ObjectList&) = delete;
  ObjectList& operator=(const ObjectList&) = delete;
  ~ObjectList() { charge(-charged_bytes_); }

  const std::deque<ListedObject>& objects() const { return objects_; }
  bool empty() const { return objects_.empty(); }

  void push(ListedObject object) {
    used_bytes_ += bytes_of(object);
    objects_.push_back(std::move(object));
    if (used_bytes_ > charged_bytes_) charge(kStepBytes);
  }
  /// Takes the oldest.
  ListedObject pop() {
    used_bytes_ -= bytes_of(objects_.front());
    ListedObject object = std::move(objects_.front());
    objects_.pop_front();
    if (empty() || charged_bytes_ > used_bytes_ + (2 * kStepBytes)) {
      charge(used_bytes_ - charged_bytes_);
    }
    return object;
  }
  /// Both must have the same account.
  void swap(ObjectList& other) noexcept {
    objects_.swap(other.objects_);
    std::swap(used_bytes_, other.used_bytes_);
    std::swap(charged_bytes_, other.charged_bytes_);
  }

 private:
  /// More than any one object takes.
  static constexpr std::int64_t kStepBytes = 2048;

  static std::int64_t bytes_of(const ListedObject& object) {
    const bool is_inline = object.key.size() <= std::string().capacity();
    return static_cast<std::int64_t>(sizeof object + (is_inline ? 0 : object.key.size() + 16));
  }
  void charge(std::int64_t bytes) {
    charged_bytes_ += bytes;
    if (bytes != 0) account_->add(bytes);
  }

  ListedBytes* account_;
  std::deque<ListedObject> objects_;
  std::int64_t used_bytes_ = 0;
  std::int64_t charged_bytes_ = 0;
};

}  // namespace farheap::runtime
