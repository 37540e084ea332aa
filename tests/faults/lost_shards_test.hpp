// A pool of three servers, two of which a test kills at once. That loses a third of the shards.
#pragma once

#include <array>
#include <string>

#include "faults/fault_test.hpp"
#include "runtime/catalog/lost_keys.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/interface/pending.hpp"

namespace farheap::faults {

/// Whether the call threw `DataLost`.
inline bool meets_loss(FunctionRef<void()> call) try {
  call();
  return false;
} catch (const DataLost&) {
  return true;
}

inline bool is_lost(const ObjectSpace& space, std::string_view key) {
  return runtime::is_in_lost_shard(runtime::core_of(space), key);
}

inline std::string number_key(std::uint64_t number) {
  return {reinterpret_cast<const char*>(&number), sizeof number};
}

class LostShardsTest : public FaultTest {
 protected:
  /// With this many containers, each way for their records to fall is all but sure to occur.
  static constexpr int kContainers = 120;

  void SetUp() override {
    start(3);
    reopen();
  }
  void TearDown() override {
    if (own_heap_) meets_loss([&] { own_heap_->flush(); });
    own_heap_.reset();
    FaultTest::TearDown();
  }

  Heap& own_heap() { return *own_heap_; }
  void close_own_heap() { std::exchange(own_heap_, std::nullopt).value().close(); }
  /// As after a crash: nothing more is saved.
  void reopen() { take_over(); }
  /// The same, and it returns the old owner.
  std::optional<Heap> take_over() {
    std::optional<Heap> next;
    insist([&] { next = open_heap({.take_over = true, .wait_for_owner = Milliseconds(0)}); });
    return std::exchange(own_heap_, std::move(next));
  }

  /// Returns once the open heap knows of all of the loss, and the pool saves again.
  void lose_shards() {
    hold_repairs();
    stage().kill(server(0));
    stage().kill(server(1));
    wait_for_servers(1);
    stage().heal();
    wait_for_servers(3);
    pool().wait_until([](const cluster::ClusterStatus& status) { return status.lost_shards != 0; });
    learn_of_loss(own_heap());
  }
  /// Their shards are lost until the stage heals.
  void forget_two_servers() {
    hold_repairs();
    const std::array addresses{summary_of(0).address, summary_of(1).address};
    for (const std::size_t index : {0, 1}) stage().pause(server(index));
    wait_for_servers(1);
    for (const std::string& address : addresses) {
      pool().call("server.forget", R"({"server": ")" + address + R"("})");
    }
    pool().add_server();
    wait_for_servers(2);
    pool().wait_until([](const cluster::ClusterStatus& status) { return status.lost_shards != 0; });
  }
  static void learn_of_loss(const Heap& open) {
    runtime::CoreHeap& heap = runtime::core_of(open.objects()).heap();
    for (protocol::ShardIndex shard = 0; shard < heap.shard_count(); ++shard) {
      const runtime::Pending<client::ScanPage> page;
      heap.session().scan({.shard = shard, .keys_only = true}, page.callback());
      meets_loss([&] { page.take(); });
    }
  }

  /// Takes a heap over as release 0.3 does, saves what `write` adds to the batch, and lets it go.
  void write_as_earlier_release(const std::string& name,
                                FunctionRef<void(client::WriteBatch&)> write) {
    const runtime::Pending<std::shared_ptr<client::HeapSession>> opened;
    client::HeapSession::open(
        runtime::core_of(own_heap().objects()).heap().engine().background().loop(),
        {.pool = pool().pool(), .heap_name = name, .take_over = true}, opened.callback());
    const std::shared_ptr<client::HeapSession> session = opened.take();
    client::WriteBatch batch(session->heap_id(), session->shard_count());
    write(batch);
    const runtime::Pending<> saved;
    session->write(std::move(batch), saved.callback());
    saved.take();
    const runtime::Pending<> closed;
    session->close(closed.callback());
    closed.take();
  }

  /// The objects of a root. It is looked up by name, so this throws if its record is lost.
  template <class Container>
  ObjectSpace space_of(const std::string& name) {
    return own_heap().root_space(name, Container::type_tag());
  }

 private:
  std::optional<Heap> own_heap_;
};

}  // namespace farheap::faults
