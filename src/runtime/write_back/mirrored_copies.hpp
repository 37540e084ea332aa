// The outbox's copies of mirrored records. Each leaves with its mirrors, under one ticket and in
// one order, so whatever the outbox promises of the record holds for its mirrors too.
//
// A later copy with the same ticket and order replaces the earlier. Thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/spin_lock.hpp"
#include "runtime/formats/mirror_format.hpp"
#include "runtime/write_back/shard_lane.hpp"

namespace farheap::runtime {

class MirroredCopies {
 public:
  struct Ports {
    std::function<bool(protocol::ShardIndex)> is_lost;
    /// Whether a record whose own shard is lost would be read from its mirrors.
    std::function<bool()> mirrors_serve;
  };
  struct Copy {
    MirrorFormat::Record record;
    bool is_mere_data = false;
    Ticket ticket = 0;
    Order order = Order::kOrdinary;
    Saver saver = Saver::kCaller;
    std::uint64_t charged_bytes = 0;
  };
  /// What to tell the room for groups, if the order is `kGrouped`, or else the outbox's room.
  struct Counted {
    Order order;
    std::size_t bytes;
  };

  MirroredCopies(const MirrorFormat& format, Ports ports)
      : format_(format), ports_(std::move(ports)) {}

  /// As in `GroupedCopies`, any copy replaces a grouped one of the same ticket.
  Counted add(const Copy& copy);
  /// The first copies of this ticket wait, as `QueuedRun::waits` says.
  void make_wait(Ticket ticket);
  /// The runs of closed tickets. Their `bytes` add up to what `add` has counted.
  std::vector<QueuedRun> take(FunctionRef<bool(Ticket)> is_closed);

 private:
  struct Latest {
    std::optional<std::string> value;
    bool is_mere_data = false;
    std::uint64_t charged_bytes = 0;
  };
  struct Part {
    std::map<std::pair<protocol::ContainerId, std::string>, Latest> records;
    WriteBackRoom::Bytes bytes{};
    bool waits = false;
  };
  using Parts = std::map<std::pair<Ticket, Order>, Part>;

  void add_runs(const Parts::value_type& named, std::vector<QueuedRun>& runs) const;

  const MirrorFormat format_;
  const Ports ports_;
  SpinLock lock_;
  Parts parts_;
};

}  // namespace farheap::runtime
