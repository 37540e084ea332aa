// Empties the temporaries that have lost their last handle, and keeps them for reuse.
//
// A few background tasks share the work, so their erasures share round trips, and a backlog costs
// only its place in the queue. Those that own objects give them up before any other is emptied,
// since a flush waits for that. Every call is thread-safe.
#pragma once

#include <atomic>
#include <cstddef>
#include <deque>
#include <functional>
#include <mutex>
#include <utility>
#include <vector>

namespace farheap::runtime {

class Space;

class Recycler {
 public:
  using Spawn = std::function<void(std::function<void()>)>;
  /// If it throws, the temporary is left to the next owner.
  using Step = std::function<void(Space&)>;

  Recycler(Spawn spawn, Step disown, Step empty)
      : spawn_(std::move(spawn)), disown_(std::move(disown)), empty_(std::move(empty)) {}

  void add(Space& dropped, bool owns_objects);
  /// An empty temporary, or null. Behind a backlog, it waits a little for one.
  Space* take();
  std::vector<Space*> take_all();

 private:
  struct Dropped {
    Space* space = nullptr;
    bool owns_objects = false;
  };

  Space* try_take();
  /// No space tells the calling worker to end.
  Dropped next_dropped();
  void work();

  const Spawn spawn_;
  const Step disown_;
  const Step empty_;
  std::mutex mutex_;
  std::deque<Space*> owning_;
  std::deque<Space*> dropped_;
  std::vector<Space*> emptied_;
  std::size_t workers_ = 0;
  /// The size of both queues.
  std::atomic<std::size_t> backlog_{0};
};

}  // namespace farheap::runtime
