// A value that a call needs for a while, and does not return. A task's stack is small, so a large
// one is allocated.
#pragma once

#include <cstddef>
#include <cstring>
#include <memory>
#include <new>
#include <string_view>
#include <type_traits>
#include <utility>

#include "farheap/codec.hpp"

namespace farheap::detail {

template <class T>
concept FitsTheStack = sizeof(T) <= 4096;

/// Each call replaces the value. None moves it, so `T` need not be movable.
template <class T>
class WorkingCopy {
 public:
  WorkingCopy() {}  // NOLINT(*-member-init,modernize-use-equals-default): the room stays unset.
  WorkingCopy(const WorkingCopy&) = delete;
  WorkingCopy& operator=(const WorkingCopy&) = delete;
  ~WorkingCopy() { destroy(); }

  template <class... Arguments>
  T& emplace(Arguments&&... arguments) {
    if constexpr (std::is_aggregate_v<T>) {
      value_ = ::new (empty_room()) T{std::forward<Arguments>(arguments)...};
    } else if constexpr (std::is_scalar_v<T>) {
      value_ = ::new (empty_room()) auto(T(std::forward<Arguments>(arguments)...));  // A cast.
    } else {
      value_ = ::new (empty_room()) T(std::forward<Arguments>(arguments)...);
    }
    return *value_;
  }
  T& load(std::string_view bytes) {
    if constexpr (Flat<T> && std::is_trivially_copyable_v<T>) {
      Stored<T>::check(bytes);
      value_ = static_cast<T*>(std::memcpy(empty_room(), bytes.data(), sizeof(T)));
    } else {
      value_ = ::new (empty_room()) T(Stored<T>::load(bytes));
    }
    return *value_;
  }

 private:
  struct alignas(T) Room : ByteArray<sizeof(T)> {};

  void destroy() {
    if (value_ != nullptr) std::destroy_at(std::exchange(value_, nullptr));
  }
  void* empty_room() {
    destroy();
    if constexpr (FitsTheStack<T>) {
      return &room_;
    } else {
      if (!room_) room_ = std::make_unique_for_overwrite<Room>();
      return room_.get();
    }
  }

  std::conditional_t<FitsTheStack<T>, Room, std::unique_ptr<Room>> room_;
  T* value_ = nullptr;
};

}  // namespace farheap::detail
