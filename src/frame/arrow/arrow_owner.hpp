// Owns one of the Arrow interface's structures, and releases it unless it has been taken.
#pragma once

#include <utility>

namespace farheap::frame {

template <class Structure>
class ArrowOwner {
 public:
  ArrowOwner() = default;
  explicit ArrowOwner(Structure structure) : structure_(structure) {}
  ArrowOwner(ArrowOwner&& other) noexcept : structure_(other.take()) {}
  ArrowOwner& operator=(ArrowOwner&& other) noexcept {
    std::swap(structure_, other.structure_);
    return *this;
  }
  ArrowOwner(const ArrowOwner&) = delete;
  ArrowOwner& operator=(const ArrowOwner&) = delete;
  ~ArrowOwner() {
    if (is_live()) structure_.release(&structure_);
  }

  bool is_live() const { return structure_.release != nullptr; }
  Structure* get() { return &structure_; }
  Structure take() { return std::exchange(structure_, {}); }

 private:
  Structure structure_{};
};

}  // namespace farheap::frame
