// A `std::shared_ptr` that throws `UsageError` where it would give a null pointer. Handles keep
// their shared state in one, so that using a handle that was moved from is an error and not a
// crash.
#pragma once

#include <memory>
#include <utility>

#include "farheap/errors.hpp"

namespace farheap::detail {

template <class T>
class Handle {
 public:
  Handle() = default;
  explicit Handle(std::shared_ptr<T> state) : state_(std::move(state)) {}

  T* get() const {
    if (!state_) [[unlikely]]
      throw_empty_handle();
    return state_.get();
  }
  T* operator->() const { return get(); }
  T& operator*() const { return *get(); }
  bool is_shared() const { return state_.use_count() > 1; }

 private:
  std::shared_ptr<T> state_;
};

}  // namespace farheap::detail
