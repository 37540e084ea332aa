// A heap as a restart would see it at one instant, whether or not it is in use.
//
// It is a snapshot with its unfinished group finished, and without what a restart would free or
// make again: temporaries, garbage and mirrors. For one thread, which may be in a task.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "client/heap_session.hpp"
#include "farheap/heap.hpp"
#include "protocol/client_control.hpp"
#include "protocol/tally.hpp"
#include "runtime/api/lost_records.hpp"
#include "runtime/interface/pending.hpp"

namespace farheap::client {
class SnapshotDriver;
}

namespace farheap::runtime {

class HeapImage {
 public:
  using Objects = std::span<const client::ScannedObject>;
  using VisitPage = FunctionRef<void(protocol::ContainerId, Objects)>;

  /// Lost shards throw `DataLost` unless they are accepted. It then has a record of them among its
  /// objects.
  HeapImage(const protocol::FindHeap& heap, const HeapOptions& options,
            bool accepts_lost_shards = false);
  HeapImage(const HeapImage&) = delete;
  HeapImage& operator=(const HeapImage&) = delete;
  ~HeapImage();

  /// The heap ID that its oldest pointers hold.
  std::uint64_t pointer_id() const { return pointer_id_; }
  const std::vector<protocol::ShardIndex>& lost_shards() const { return lost_shards_; }
  /// Visits every object once, in no order. Call it only once. It throws `client::SnapshotLost` if
  /// a new image may do better.
  void for_each_page(VisitPage visit);

  // These are for an image with no lost shards, before any `for_each_page`, and throw as it does.
  protocol::HeapId heap() const { return heap_; }
  std::uint32_t shard_count() const { return shard_count_; }
  std::optional<std::string> find(protocol::ContainerId container, std::string_view key);
  void for_each_object(protocol::ContainerId container,
                       FunctionRef<void(const client::ScannedObject&)> visit);
  /// The servers count, unless they are of 0.6.
  protocol::Tally tally(protocol::ContainerId container, const protocol::TallyFilter& filter);

  /// Gives an unfinished heap its name. The image's link to the leader serves for that.
  void name_heap(protocol::NameHeap request);

 private:
  explicit HeapImage(const HeapOptions& options);
  void send(const client::ScanRequest& request, const client::Reply<client::ScanPage>& reply);
  /// With `is_last`, each shard is given up once it has been read.
  void scan(const std::vector<protocol::ContainerId>& containers, bool is_last, VisitPage visit);
  /// What the servers hold, whatever has been decided.
  std::optional<std::string> find_stored(protocol::ContainerId container, std::string_view key);
  protocol::Tally tally_stored(protocol::ContainerId container,
                               const protocol::TallyFilter& filter);
  const RecordsByKey& decided_in(protocol::ContainerId container) const;
  void read_records();
  void read_journal(const RecordsByKey& pieces);

  std::shared_ptr<Engine> engine_;  // For its event loop.
  std::shared_ptr<client::SnapshotDriver> snapshot_;
  protocol::HeapId heap_ = 0;
  std::uint32_t shard_count_ = 0;
  std::vector<protocol::ShardIndex> lost_shards_;
  /// Those of them that are not lost for good.
  std::vector<protocol::ShardIndex> returnable_shards_;
  client::Succession succession_;
  std::uint64_t pointer_id_ = 0;
  std::vector<protocol::ContainerId> containers_;  // Those that are still to be read.
  /// The catalog's records and the unfinished group's writes. They hide whatever a scan finds.
  RecordsByContainer decided_;
};

/// The stored objects, with the decided ones in place of those that they hide. A write that was in
/// flight may show only in a later read, so it counts again if the hidden ones change meanwhile.
protocol::Tally tally_as_decided(
    const RecordsByKey& decided, const protocol::TallyFilter& filter,
    FunctionRef<protocol::Tally()> tally_stored,
    FunctionRef<std::optional<std::string>(std::string_view)> find_stored);

/// Calls `copy` again, a few times, while it loses its snapshot.
void outlast_lost_snapshots(FunctionRef<void()> copy);

}  // namespace farheap::runtime
