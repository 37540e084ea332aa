#include "runtime/memory/block_queues.hpp"

#include <algorithm>
#include <chrono>
#include <mutex>
#include <utility>

#include "base/units.hpp"
#include "runtime/memory/pressure.hpp"

namespace farheap::runtime {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kNoSerial = UINT64_MAX;
constexpr double kOnceShare = 0.1;
constexpr double kShortProbationShare = 0.125;
// Small objects seldom empty a whole block, and counting them would contend.
constexpr std::size_t kLeastFreedBytes = 4 * kKiB;
constexpr std::size_t kOnceBlocksInUse = 2;
// Long enough for whoever fetched an object to use it.
constexpr Duration kBorrowedLifetime = 50ms;
constexpr Duration kOnceLifetime = 1s;

// Whether a scan has read what it fetched into a block. A sample will do for small objects.
bool is_spent(const QueuedBlock& block) {
  constexpr int kEntriesToCheck = 16;
  const char* at = block.first();
  for (int i = 0; i < kEntriesToCheck && at < block.last(); ++i) {
    const auto& entry = *reinterpret_cast<const Entry*>(at);
    if (!entry.has(State::kDead) && entry.has(State::kFresh | State::kDirty | State::kWriter))
      return false;
    at += entry.bytes();
  }
  return true;
}

std::optional<QueuedBlock> pop_last(std::vector<QueuedBlock>& from, std::atomic<bool>& has_more) {
  has_more = from.size() > 1;
  if (from.empty()) return std::nullopt;
  const QueuedBlock last = from.back();
  from.pop_back();
  return last;
}

}  // namespace

BlockQueues::BlockQueues(Arena& arena, std::size_t partitions)
    : arena_(arena),
      partitions_(partitions),
      waste_(arena.most_segments()),
      fillers_(arena.most_segments()),
      places_(arena.most_segments()) {
  for (Fifos& kind : fifos_) {
    kind.each.resize(partitions);
    kind.oldest.resize(partitions, kNoSerial);
  }
}

void BlockQueues::push(Block block, Queue queue, PartitionIndex partition) {
  const Instant now = Clock::now();
  const std::lock_guard lock(lock_);
  Fifo& to = fifos(queue).each[partition];
  to.blocks.push_back({block, queue, partition, false, now, serial_++});
  fifos(queue).bytes += block.bytes;
  note_place(to, to.blocks.size() - 1);
  note_oldest(queue, partition);
}

void BlockQueues::note_place(const Fifo& in, std::size_t index) {
  const Block& block = in.blocks[index].block;
  if (arena_.is_segment(block)) places_[segment_of(block.begin)] = in.first_place + index;
}

void BlockQueues::note_oldest(Queue queue, PartitionIndex partition) {
  const std::deque<QueuedBlock>& blocks = fifos(queue).each[partition].blocks;
  fifos(queue).oldest[partition] = blocks.empty() ? kNoSerial : blocks.front().serial;
}

// The oldest block fills the hole, because closing it would take time in proportion to the budget.
QueuedBlock BlockQueues::take_out(Fifo& from, std::size_t index) {
  const QueuedBlock taken = std::exchange(from.blocks[index], from.blocks.front());
  from.blocks[index].serial = taken.serial;
  note_place(from, index);
  from.blocks.pop_front();
  ++from.first_place;
  fifos(taken.queue).bytes -= taken.block.bytes;
  note_oldest(taken.queue, taken.partition);
  return taken;
}

std::size_t BlockQueues::bytes_in(Queue queue) {
  const std::lock_guard lock(lock_);
  return fifos(queue).bytes;
}

void BlockQueues::note_reuse(Block segment, PartitionIndex partition) {
  const std::size_t number = segment_of(segment.begin);
  waste_[number].store(0, std::memory_order_relaxed);
  if (partition_of(segment.begin) != partition) fillers_[number] = partition;
}

void BlockQueues::note_waste(const char* address, std::size_t bytes) {
  if (bytes >= kLeastFreedBytes) freed_bytes_.fetch_add(bytes, std::memory_order_relaxed);
  const std::size_t number = segment_of(address);
  if (bytes == 0 || number >= waste_.size()) return;
  waste_[number].fetch_add(static_cast<std::uint32_t>(bytes), std::memory_order_relaxed);
}

PartitionIndex BlockQueues::partition_of(const char* address) const {
  const std::size_t number = segment_of(address);
  return number < fillers_.size() ? fillers_[number].load(std::memory_order_relaxed)
                                  : static_cast<PartitionIndex>(number % partitions_);
}

std::size_t BlockQueues::waste_in(const QueuedBlock& queued) const {
  if (arena_.is_segment(queued.block)) return waste_[segment_of(queued.block.begin)];
  const auto& only = *reinterpret_cast<const Entry*>(queued.first());
  return only.has(State::kDead | State::kAbsent) ? queued.block.bytes : 0;
}

// Left to their turn, a query's freed temporaries would grow the process to its whole budget, and
// then push out the older frame that the next query reads.
std::optional<QueuedBlock> BlockQueues::pop_emptied() {
  const bool search =
      freed_bytes_.load(std::memory_order_relaxed) >= std::min(arena_.limit_bytes() / 32, 4 * kMiB);
  if (!search && !has_emptied_.load(std::memory_order_relaxed)) return std::nullopt;
  const std::lock_guard lock(lock_);
  if (search && emptied_.empty()) {
    freed_bytes_ = 0;
    for (std::size_t partition = 0; partition < partitions_; ++partition) {
      gather_emptied(Queue::kOnce, static_cast<PartitionIndex>(partition));
      gather_emptied(Queue::kProbation, static_cast<PartitionIndex>(partition));
    }
  }
  return pop_last(emptied_, has_emptied_);
}

// Only the newest blocks are searched, which bounds the time under the lock.
void BlockQueues::gather_emptied(Queue queue, PartitionIndex partition) {
  const auto most_searched =
      static_cast<std::ptrdiff_t>(std::max<std::size_t>(4096 / partitions_, 1024));
  Fifo& from = fifos(queue).each[partition];
  const auto newest = from.blocks.end() - std::min(std::ssize(from.blocks), most_searched);
  const auto take_if_empty = [&](const QueuedBlock& queued) {
    if (waste_in(queued) + (2 * Entry::kStartOffset) < queued.block.bytes) return false;
    emptied_.push_back(queued);
    fifos(queue).bytes -= queued.block.bytes;
    return true;
  };
  const auto first_moved = static_cast<std::size_t>(newest - from.blocks.begin());
  from.blocks.erase(std::remove_if(newest, from.blocks.end(), take_if_empty), from.blocks.end());
  for (std::size_t index = first_moved; index < from.blocks.size(); ++index)
    note_place(from, index);
  note_oldest(queue, partition);
}

// The main queue moves only when objects are promoted, so without this its waste could stay for
// good.
std::optional<QueuedBlock> BlockQueues::pop_wasteful(const Request& request) {
  // Over an eighth, or the evictor would keep the block as it is.
  constexpr std::size_t kWasteDivisor = 5;
  constexpr int kBlocksToCheck = 4;
  for (int i = 0; i < kBlocksToCheck; ++i) {
    Fifo* main = &fifos(Queue::kMain).each[request.partition];
    std::size_t index = ++waste_cursor_;
    if (request.takes_any && fifos(Queue::kMain).bytes != 0) {
      while (fifos(Queue::kMain).oldest[waste_cursor_ % partitions_] == kNoSerial) ++waste_cursor_;
      main = &fifos(Queue::kMain).each[waste_cursor_ % partitions_];
      index = waste_cursor_ / partitions_;
    }
    if (main->blocks.empty()) break;
    index %= main->blocks.size();
    if (waste_in(main->blocks[index]) < main->blocks[index].block.bytes / kWasteDivisor) continue;
    QueuedBlock found = take_out(*main, index);
    if (arena_.is_segment(found.block)) waste_[segment_of(found.block.begin)] = 0;
    found.early = true;
    return found;
  }
  return std::nullopt;
}

void BlockQueues::gather_closing(Block page) {
  const std::lock_guard lock(lock_);
  for (const char* segment = page.begin; segment != page.end(); segment += arena_.segment_bytes()) {
    for (Fifos& kind : fifos_) {
      Fifo& each = kind.each[partition_of(segment)];
      const std::size_t index = places_[segment_of(segment)] - each.first_place;
      if (index >= each.blocks.size() || each.blocks[index].block.begin != segment) continue;
      closing_.push_back(take_out(each, index));
      closing_.back().early = closing_.back().queue == Queue::kMain;
    }
  }
  has_closing_ = !closing_.empty();
}

std::optional<QueuedBlock> BlockQueues::pop_closing() {
  if (!has_closing_.load(std::memory_order_relaxed)) return std::nullopt;
  const std::lock_guard lock(lock_);
  return pop_last(closing_, has_closing_);
}

BlockQueues::Fifo* BlockQueues::next_of(Queue queue, PartitionIndex partition) {
  Fifos& kind = fifos(queue);
  if (kind.bytes == 0) return nullptr;
  const auto oldest = std::ranges::min_element(kind.oldest);
  const bool is_near = kind.oldest[partition] <= *oldest + ((serial_ - *oldest) / 8) + partitions_;
  return &kind.each[is_near ? partition : static_cast<std::size_t>(oldest - kind.oldest.begin())];
}

Queue BlockQueues::choose_queue(const Request& request, bool once_is_spent) {
  std::size_t total = 0;
  for (const Fifos& kind : fifos_) total += kind.bytes;
  const auto exceeds = [&](Queue queue, double share) {
    return static_cast<double>(fifos(queue).bytes) > static_cast<double>(total) * share;
  };
  const auto outlived = [&](Queue queue, Duration lifetime) {
    const Fifo* next = next_of(queue, request.partition);
    return next != nullptr && request.now >= next->blocks.front().queued + lifetime;
  };
  publish(is_probation_short_, !exceeds(Queue::kProbation, kShortProbationShare));
  if (outlived(Queue::kBorrowed, kBorrowedLifetime)) return Queue::kBorrowed;
  if (fifos(Queue::kErased).bytes != 0) return Queue::kErased;
  if (once_is_spent || exceeds(Queue::kOnce, kOnceShare) || outlived(Queue::kOnce, kOnceLifetime))
    return Queue::kOnce;
  return exceeds(Queue::kProbation, request.probation_share) || fifos(Queue::kMain).bytes == 0
             ? Queue::kProbation
             : Queue::kMain;
}

std::optional<QueuedBlock> BlockQueues::pop_victim(const Request& request) {
  std::unique_lock lock(lock_, std::try_to_lock);
  if (!lock && !request.takes_any) return std::nullopt;
  if (!lock) lock.lock();
  // What a scan has read goes early, or it would take its whole share from the others, faster than
  // they can be saved.
  const Fifo* once = next_of(Queue::kOnce, request.partition);
  const bool spent =
      once != nullptr && once->blocks.size() > kOnceBlocksInUse && is_spent(once->blocks.front());
  const Queue queue = choose_queue(request, spent);
  Fifo* from = next_of(queue, request.partition);
  if (from == nullptr ||
      (!request.takes_any && from->blocks.front().partition != request.partition))
    return std::nullopt;
  if (queue != Queue::kBorrowed && queue != Queue::kErased && !spent) {
    if (const std::optional<QueuedBlock> wasteful = pop_wasteful(request)) return wasteful;
  }
  return take_out(*from, 0);
}

std::optional<QueuedBlock> BlockQueues::pop_borrowed() {
  const std::lock_guard lock(lock_);
  Fifo* from = next_of(Queue::kBorrowed, 0);
  return from != nullptr ? std::optional(take_out(*from, 0)) : std::nullopt;
}

}  // namespace farheap::runtime
