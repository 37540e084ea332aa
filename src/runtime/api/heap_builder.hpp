// Makes a new heap of another's objects, for an import or a clone. For one thread.
//
// The heap has an unfinished name until it is whole, so the pool removes it if this process goes.
// Objects go straight to the servers, and take no local budget.
#pragma once

#include <deque>
#include <functional>
#include <string_view>

#include "client/write_batch.hpp"
#include "runtime/api/heap_image.hpp"
#include "runtime/interface/pending.hpp"

namespace farheap::runtime {

class HeapBuilder {
 public:
  HeapBuilder(std::string_view unfinished_name, const HeapOptions& options);
  HeapBuilder(const HeapBuilder&) = delete;
  HeapBuilder& operator=(const HeapBuilder&) = delete;
  /// Destroys the heap, unless it was finished.
  ~HeapBuilder();

  void add(protocol::ContainerId container, HeapImage::Objects objects);
  /// Saves everything, calls `give_name`, and closes the heap. If the heap is under repair, it
  /// calls `on_repair` once, and tries again for up to an hour.
  void finish(std::uint64_t pointer_id, FunctionRef<void(protocol::Ownership)> give_name,
              const std::function<void()>& on_repair);

 private:
  void pay(protocol::ShardIndex shard, std::uint64_t bytes);
  /// Sends the open batch, and waits until no more than so much is unsaved.
  void send(std::size_t most_unsaved_bytes);
  bool try_destroy() noexcept;

  Heap handle_;
  OpenHeap& heap_;
  bool is_open_ = true;
  client::WriteBatch batch_;
  std::deque<std::pair<std::size_t, Pending<>>> unsaved_;
  std::size_t unsaved_bytes_ = 0;
};

/// `heap` has the clone's name. `on_page` hears of each page that has been copied.
void clone_once(const protocol::FindHeap& heap, const HeapOptions& options,
                HeapImage::VisitPage on_page, const std::function<void()>& on_repair = {});

}  // namespace farheap::runtime
