// The elements that one call has cut off a container, at one instant and without the pool.
//
// Freeing them, and what they own, may need the pool. The call has taken effect by then and must
// not throw, so what it cannot do is left to the background, as with any other free.
#pragma once

#include <memory>
#include <utility>

#include "farheap/detail/claims.hpp"
#include "farheap/object_space.hpp"

namespace farheap::containers {

class Remains {
 public:
  /// `list` is null if the elements own nothing.
  Remains(ObjectSpace holder, detail::ListClaims list) : holder_(std::move(holder)), list_(list) {}
  Remains(const Remains&) = delete;
  Remains& operator=(const Remains&) = delete;
  virtual ~Remains() = default;

  static void free(std::shared_ptr<Remains> remains);

 protected:
  const ObjectSpace& holder() const { return holder_; }
  detail::ListClaims list() const { return list_; }

 private:
  virtual bool is_empty() const = 0;
  /// Whether `free_next` frees so little that several calls should share their round trips.
  virtual bool is_batched() const { return true; }
  /// If it throws, it can be called again.
  virtual void free_next() = 0;
  /// Gives up on what `free_next` has failed at.
  virtual void skip_next() = 0;

  void free_all();
  void free_patiently();

  const ObjectSpace holder_;
  const detail::ListClaims list_;
};

}  // namespace farheap::containers
