// One heap's view of the pool: everything that the runtime asks of it, except datagram reads.
//
// Every method is thread-safe and returns at once. Each callback runs exactly once, on the event
// loop's thread, and must not block. A request fails with `Unavailable` after the timeout; a write
// never does, and is resent until it is saved or the heap is fenced.
#pragma once

#include <atomic>
#include <cstdint>
#include <exception>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/clock.hpp"
#include "protocol/journal_footprint.hpp"
#include "protocol/object.hpp"
#include "protocol/published_heap.hpp"
#include "protocol/wire.hpp"

namespace farheap::transport {
class EventLoop;
}

namespace farheap::protocol {
struct HeapRecord;
}

namespace farheap::client {

using protocol::JournalFootprint;

class WriteBatch;
struct ReadRoutes;

/// `error` is null on success, and otherwise holds one of the exceptions in errors.hpp.
using Done = std::function<void(std::exception_ptr error)>;
template <class Result>
using Reply = std::function<void(std::exception_ptr error, Result result)>;

inline constexpr std::string_view kNoLeaderClause =
    ", and no coordinator leads or can be reached with this program's key";

/// Tells a waiting charge from all others.
using ChargeName = const void*;

struct SessionOptions {
  std::string pool;      // Coordinator addresses, separated by commas.
  std::string key_file;  // The tenant's key.
  std::string heap_name;
  bool create = true;
  bool take_over = false;
  /// As in `HeapOptions`, but `take_over` implies neither.
  bool ask_for_handover = false;
  Duration wait_for_owner{};
  std::optional<Duration> replace_silent_owner_after;
  /// The caller is a keeper (see protocol/owner_label.hpp), and heeds requests for a handover.
  bool is_keeper = false;
  std::uint32_t read_width = 0;
  Duration timeout = std::chrono::seconds(30);
  /// Opens the current version that is published under the name, to read it. That fails with
  /// `HeapInUse` if it is this heap.
  std::optional<protocol::HeapId> reads_other_than;
  /// Called before the open completes, and whenever the copies to read from change.
  std::function<void(const ReadRoutes&)> on_routes;
};

struct ScannedObject {
  std::string_view key;
  std::string_view value;  // Empty in a scan of keys only.
  FARHEAP_FIELDS(key, value)
};

struct ScanRequest {
  protocol::ContainerId container = 0;
  protocol::ShardIndex shard = 0;
  std::uint64_t from_hash = 0;  // A cursor that holds on either copy.
  bool keys_only = false;
};

struct ScanPage {
  std::shared_ptr<const std::string> storage;  // What `objects` points into.
  std::vector<ScannedObject> objects;          // Checksums verified.
  std::optional<std::uint64_t> next_hash;      // Empty at the end of the shard.
};

/// Runs an agent over `keys`, which all belong to `shard`, or with no keys over the shard's part of
/// the container from `from_hash`.
struct AgentRequest {
  protocol::ContainerId container = 0;
  protocol::ShardIndex shard = 0;
  std::string agent;
  std::string arguments;
  std::vector<std::string> keys;
  /// With keys, it is instead the size of result that ends a page, or zero for one page.
  std::uint64_t from_hash = 0;
  /// The caller can do the work itself, should the server die. Otherwise the call waits for repair.
  bool may_hand_back = false;
  /// It was handed back, and the caller could not do it after all.
  bool was_handed_back = false;
  /// Once that is true, nobody wants the answer, and the request is not sent again.
  std::shared_ptr<const std::atomic<bool>> abandoned;
};

struct AgentPage {
  std::string result;
  std::optional<std::uint64_t> next_hash;  // Set if there is more. With keys, how many are done.
  bool handed_back = false;                // None of the request was done.
};

struct SessionStats {
  std::uint64_t bytes_sent = 0;
  std::uint64_t bytes_received = 0;
  std::uint64_t sends = 0;       // System calls that wrote to a stream.
  std::uint64_t pool_bytes = 0;  // The footprint of all copies, as last reported.
  /// Rises before a batch counts as saved, if part of it can never be read back.
  std::uint64_t runs_to_lost_shards = 0;
  /// Rises while writes are getting through to every server that they wait for.
  std::uint64_t upload_progress = 0;
};

/// This owner's place among all that the heap has had.
struct Succession {
  std::uint64_t own_epoch = 0;
  /// Every owner from this one on has been a keeper.
  std::uint64_t kept_since = 0;
  /// The record's epoch when any shard's members had last changed, as of this opening.
  std::uint64_t last_move = 0;

  static Succession in(const protocol::HeapRecord& record);
  /// Whether only keepers have had the heap after the owner with that epoch.
  bool is_kept_after(std::uint64_t epoch) const { return epoch + 1 >= kept_since; }
};

class HeapSession {
 public:
  /// Attaches: takes ownership, then fences and levels the copies.
  static void open(transport::EventLoop& loop, SessionOptions options,
                   const Reply<std::shared_ptr<HeapSession>>& opened);

  virtual ~HeapSession() = default;

  virtual protocol::HeapId heap_id() const = 0;
  virtual std::uint32_t shard_count() const = 0;
  virtual Succession succession() const = 0;
  /// Whether the last owner was handing the heap over while this one opened it.
  virtual bool was_handed_over() const = 0;
  /// Zero unless it reads a published heap.
  virtual std::uint64_t version() const = 0;
  /// Of the newest record that this owner follows.
  virtual std::uint64_t record_epoch() const = 0;
  virtual bool is_leaderless() const = 0;

  /// Spends prepaid credit on every copy of the shard, without waiting. The charge is settled when
  /// the batch that names it is saved.
  virtual bool try_charge(protocol::ShardIndex shard, std::uint64_t bytes) = 0;
  virtual void refund(protocol::ShardIndex shard, std::uint64_t bytes) = 0;
  /// Settles charges, by shard, that no batch names. What they paid for is saved.
  virtual void settle(std::vector<std::uint64_t> bytes) = 0;
  /// Like `try_charge`, but asks for more credit. Fails with `PoolFull` when there is none.
  virtual void charge(protocol::ShardIndex shard, std::uint64_t bytes, Done done,
                      ChargeName name) = 0;
  void charge(protocol::ShardIndex shard, std::uint64_t bytes, Done done) {
    charge(shard, bytes, std::move(done), nullptr);
  }
  /// Lets that charge draw on the heap's reserve. If that is too little, it fails within half a
  /// second.
  virtual void hurry(ChargeName name) = 0;
  /// Fails that charge with `Unavailable`, unless it has ended.
  virtual void withdraw(ChargeName name) = 0;
  /// Sets aside room for one journal at a time, in place of what the last call did.
  virtual void expect_journal(JournalFootprint journal) = 0;
  /// Charges, by shard, what erasures are about to free. Once `heard`, servers sell none of that.
  virtual void pledge(std::vector<std::uint64_t> bytes, Done heard) = 0;
  /// Nothing may be written against those two until this succeeds. It borrows what the pool will
  /// not sell, and replies whether it has. Without `may_wait`, slow servers fail it.
  virtual void cover(bool may_wait, Reply<bool> reply) = 0;
  /// Follows each `cover`, even a failed one, once what it may have borrowed for is gone.
  virtual void end_cover() = 0;
  /// Credit outlasts a process that ends without closing its heap.
  virtual void return_unused_credit(Done heard) = 0;

  /// Writes to one object apply in the order of these calls. Batches may be saved in any order.
  virtual void write(WriteBatch batch, Done saved) = 0;
  /// Erases all that has been written to the container. Write nothing more to it until this is
  /// saved. It counts among `runs_to_lost_shards` only if `counts_losses`.
  virtual void drop(protocol::ContainerId container, Done saved, bool counts_losses) = 0;

  /// Reads one object of any size from whichever copy can answer, and mends a corrupt copy. The
  /// value lasts only until `reply` returns. `expected_bytes` is its size, or zero if that is not
  /// known.
  virtual void read(protocol::ContainerId container, std::string key, std::size_t expected_bytes,
                    Reply<std::optional<std::string_view>> reply) = 0;
  /// Says that a datagram from this server failed its checksum, or never came.
  virtual void report_corrupt(protocol::ServerId server, protocol::ContainerId container,
                              std::string key) = 0;
  virtual void report_silent(protocol::ServerId server) = 0;
  /// Says that its datagrams, or only the large ones, keep vanishing. Repeat it while they do.
  virtual void report_bad_path(protocol::ServerId server, bool only_large) = 0;

  virtual void scan(ScanRequest request, Reply<ScanPage> reply) = 0;
  virtual void count(protocol::ContainerId container, Reply<std::uint64_t> reply) = 0;
  virtual void call_agent(AgentRequest request, Reply<AgentPage> reply) = 0;
  /// Whether the pool may lack some of these keys, or with none, any of the container's.
  using HasGaps = std::function<bool(protocol::ContainerId, std::span<const std::string> keys)>;
  /// Counts and agents then fail with `loss`, and a scan does after its last page. Call it before
  /// any other thread makes one of those three calls.
  virtual void expect_gaps(HasGaps has_gaps, std::exception_ptr loss) = 0;

  /// `fenced` runs if the heap is taken over or removed, before any request fails of that and
  /// before the pool hears that this owner has let go.
  virtual void on_fenced(Done fenced) = 0;
  /// `recalled` runs each time that the leader asks for the credit that this heap is not using.
  virtual void on_recall(std::function<void()> recalled) = 0;
  /// `asked` runs every few milliseconds, for as long as another process asks for the heap.
  virtual void on_handover_request(std::function<void()> asked) = 0;
  /// Runs `action` this often until the session ends. There can be only one.
  virtual void repeat(Duration interval, std::function<void()> action) = 0;

  virtual SessionStats stats() const = 0;

  /// Both fail every outstanding request and write, and make no callback after `done`.
  virtual void close(Done done) = 0;
  virtual void destroy(Done done) = 0;
  /// As `close`, but it first tries for a few seconds to drop the containers.
  virtual void drop_and_close(std::vector<protocol::ContainerId> containers, Done done) = 0;
  /// As that, but the heap becomes the next version of the name, whose number is the reply. The
  /// session ends even if it fails.
  virtual void publish(std::vector<protocol::ContainerId> garbage,
                       protocol::Publication publication, Reply<std::uint64_t> reply) = 0;
  /// As `close`, but requests fail with `reason`.
  virtual void let_go(std::exception_ptr reason, Done done) = 0;
};

}  // namespace farheap::client
