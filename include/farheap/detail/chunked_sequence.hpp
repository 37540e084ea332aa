// The untyped core of `Vector` and `Queue`: elements at consecutive 64-bit positions.
//
// Small flat elements are packed into chunks of one size. Any other element is a chunk by itself.
// The newest packed elements wait in a local stage, so that an append usually takes no pin.
// src/containers/sequence/chunk_ledger.hpp has the rules that keep it valid after a crash.
//
// Thread-safe. The main lock guards the ends and the ledger, and may be held while waiting for the
// pool, so no call on an element waits for it. The stage's lock guards the staged elements, and is
// never held while the library waits. The order is the main lock, a pin, the stage's lock.
//
// Who excludes whom:
// - An element is *held* by a pin on its chunk or, while it is staged, by the stage's lock. A call
//   holds its element first, and only then asks whether it is in the sequence, and is leased.
// - A pop is a write of its element: it holds it until the end has moved, and honours leases.
// - A call that changes elements in several steps has a lease
// (src/containers/sequence/range_leases.hpp).
//   That of a rearrangement covers every position, so pushes wait for it too.
// - A *pass* is a read of many elements in steps. It does not begin while another caller reorders
//   them, and throws if one begins to.
// - An update gives way to those who wait for what it holds
// (src/containers/common/chunk_turns.hpp).
// - A resize that is at work beyond the end sets `kept_end_`. Pushes, pops and rearrangements wait.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <exception>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "farheap/detail/claims.hpp"
#include "farheap/detail/line_cache.hpp"
#include "farheap/detail/outside_group.hpp"
#include "farheap/detail/shared_state.hpp"
#include "farheap/prefetcher.hpp"
#include "farheap/task.hpp"

namespace farheap::containers {
class ChunkLedger;
class ChunkTurns;
class Deposit;
class RangeLeases;
}  // namespace farheap::containers

namespace farheap::runtime {
class JointSave;
}

namespace farheap::detail {

class KeptNames;
class UndoCopy;

inline constexpr std::size_t kMaxPackedBytes = 4096;

/// How elements lie in chunks and lines. Both hold a power of two of them.
struct Packing {
  /// Zero when each element is a chunk by itself.
  std::size_t element_bytes = 0;
  unsigned chunk_shift = 0;
  /// Zero when elements are too large to be worth copying by the line.
  unsigned line_shift = 0;

  static constexpr Packing of(std::size_t element_bytes,
                              std::size_t most_chunk_bytes = kMaxChunkBytes) {
    const auto shift = [&](std::size_t bytes) {
      return static_cast<unsigned>(
                 std::bit_width(std::max<std::size_t>(bytes / element_bytes, 1))) -
             1;
    };
    return {element_bytes, shift(most_chunk_bytes), shift(kLineBytes) < 2 ? 0 : shift(kLineBytes)};
  }
  constexpr bool packed() const { return element_bytes != 0; }
  /// A line that spans several chunks has a version, but is never copied.
  constexpr bool copies_lines() const { return line_shift != 0 && line_shift <= chunk_shift; }
  constexpr std::uint64_t chunk_elements() const { return std::uint64_t{1} << chunk_shift; }
  constexpr std::size_t chunk_bytes() const { return element_bytes << chunk_shift; }
  constexpr std::size_t line_bytes() const { return element_bytes << line_shift; }
  constexpr std::uint64_t count(std::size_t bytes) const {
    return bytes == element_bytes ? 1 : bytes / element_bytes;
  }
  constexpr std::uint64_t chunk_of(std::uint64_t position) const { return position >> chunk_shift; }
  /// The elements from `position` to the end of its chunk.
  constexpr std::uint64_t rest_of_chunk(std::uint64_t position) const {
    return chunk_elements() - (position & (chunk_elements() - 1));
  }
  constexpr std::size_t chunk_offset(std::uint64_t position) const {
    return (position & (chunk_elements() - 1)) * element_bytes;
  }
  /// The bytes of `count` elements in their chunk.
  constexpr std::string_view part_of(std::string_view chunk, std::uint64_t position,
                                     std::uint64_t count) const {
    return packed() ? chunk.substr(chunk_offset(position), count * element_bytes) : chunk;
  }
  constexpr bool is_edge_of_line(std::size_t offset) const {
    return offset == 0 || offset + element_bytes == line_bytes();
  }
  constexpr std::size_t line_offset(std::uint64_t position) const {
    return (position & ((std::uint64_t{1} << line_shift) - 1)) * element_bytes;
  }
};

enum class End : std::uint8_t { kFront, kBack };

class ChunkedSequence final : public SharedState {
 public:
  /// Gets an element's bytes, which may have any alignment.
  using Take = FunctionRef<void(std::string_view)>;

  /// An empty sequence starts at `origin`, a multiple of every chunk size.
  ChunkedSequence(const ObjectSpace& space, Packing packing, std::uint64_t origin);
  ~ChunkedSequence() override;
  /// Call it before anything else. It reads the pool the first time.
  void open();

  std::uint64_t begin() const { return begin_.load(std::memory_order_acquire); }
  std::uint64_t end() const { return end_.load(std::memory_order_acquire); }
  /// Both ends at one instant.
  ItemRange positions() const {
    while (true) {
      const Front seen = front();
      const std::uint64_t last = end();
      if (is_still(seen)) [[likely]] {
        return {seen.position, last};
      }
    }
  }
  std::uint64_t size() const {
    const std::uint64_t elements = positions().size();
    require_open();  // Afterwards, since a container that is ending is emptied.
    return elements;
  }

  /// Rises when the line's stored elements may have changed.
  std::atomic<std::uint64_t>& version(std::uint64_t line) const {
    return versions_[line % kVersions];
  }
  /// Whether `newest_line` is a current copy of the element's line.
  template <Packing kPacking>
  [[gnu::always_inline]] bool is_in_newest_line(std::uint64_t position) const {
    const std::uint64_t line = position >> kPacking.line_shift;
    // The end is read before the version: an append raises the version, and then moves the end.
    if (kPacking.line_shift == 0 || __builtin_expect(position >= stored_end(), 0)) return false;
    const std::uint64_t current = version(line).load(std::memory_order_acquire);
    return __builtin_expect(((line ^ newest_line.line) | (current ^ newest_line.version)) == 0, 1);
  }
  /// The element's bytes if this thread has a current copy, or null.
  template <Packing kPacking>
  const char* cached(std::uint64_t position) const {
    const LineCache* const lines = thread_lines;
    if (kPacking.line_shift == 0 || lines == nullptr || position >= stored_end()) return nullptr;
    const std::uint64_t line = position >> kPacking.line_shift;
    const std::size_t slot = lines->slot_of(line + id_);
    if (!holds(lines->tags[slot], line, version(line).load(std::memory_order_acquire)))
      return nullptr;
    const std::size_t offset = kPacking.line_offset(position);
    if (kPacking.is_edge_of_line(offset)) [[unlikely]] {
      newest_line = {line, lines->tags[slot].version, lines->bytes[slot].data()};
    }
    return lines->bytes[slot].data() + offset;
  }
  /// These three do the usual case of their calls, or nothing and return false.
  template <Packing kPacking>
  bool try_read_nth(End side, std::uint64_t index, void* element) const {
    if (side == End::kBack) return false;  // It is usually staged.
    const Front seen = front();
    const char* const bytes =
        cached<kPacking>(seen.position + std::min<std::uint64_t>(index, INT64_MAX));
    if (bytes == nullptr) return false;
    std::memcpy(element, bytes, kPacking.element_bytes);
    return is_still(seen);
  }
  template <Packing kPacking>
  bool try_push_back(const void* element) {
    require_outside_group();
    require_open();
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) return false;
    const std::uint64_t position = end();
    if (position >= stage_limit_) return false;
    std::memcpy(staged(position, kPacking), element, kPacking.element_bytes);
    end_.store(position + 1, std::memory_order_release);
    return true;
  }
  template <Packing kPacking>
  bool try_pop(End side, void* element) {
    require_outside_group();
    require_open();
    if (begin() == end()) return false;
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock || begin() == end() || kept_end_.load(std::memory_order_relaxed) != 0) return false;
    const std::uint64_t position = side == End::kFront ? begin() : end() - 1;
    // The first after a flush takes the slow way, as a push does, where a handover can hold it up.
    if (packing_.chunk_offset(position) == 0 || !has_noted_removal_) return false;
    // It takes no pin, so it is only for a sequence whose elements nobody writes.
    const std::unique_lock stage(stage_mutex_, std::try_to_lock);
    if (!stage || has_had_writer_.load(std::memory_order_relaxed)) return false;
    const char* const bytes =
        position < stored_end() ? cached<kPacking>(position) : staged(position, kPacking);
    if (bytes == nullptr) return false;
    std::memcpy(element, bytes, kPacking.element_bytes);
    remove(side, position);
    return true;
  }

  /// Rises when one line's elements may have changed or been removed. A copy of them is current
  /// while this has the value that it had before the copy was made.
  class Stamp {
   public:
    Stamp() = default;
    Stamp(const ChunkedSequence& sequence, std::uint64_t line)
        : version_(&sequence.version(line)), removals_(&sequence.removals_) {}

    std::uint64_t load(std::memory_order order) const {
      return version_->load(order) + removals_->load(order);
    }

   private:
    const std::atomic<std::uint64_t>* version_ = nullptr;
    const std::atomic<std::uint64_t>* removals_ = nullptr;
  };

  /// Calls that name a position throw `std::out_of_range` unless it holds an element.
  void require_elements(ItemRange positions) {
    if (positions.begin < begin() || positions.empty() || positions.end > stored_end() ||
        elements_scrambled_.load(std::memory_order_relaxed)) [[unlikely]] {
      require_elements_slowly(positions);
    }
  }
  void read(std::uint64_t position, Access access, Take take);
  /// Reads the element that is `index` from that end at one instant.
  void read_nth(End side, std::uint64_t index, Take take);
  void write(std::uint64_t position, std::string_view element);
  /// `change` runs under the chunk's write pin, and returns the new bytes.
  void update(std::uint64_t position, FunctionRef<std::string_view(std::string_view)> change);
  struct Element {
    ChunkedSequence* sequence;
    std::uint64_t position;

    bool operator==(const Element&) const = default;
  };
  /// Exchanges two elements of one type, or changes nothing. `moving` gets each just before.
  static void swap_elements(Element a, Element b, Take moving);
  /// No other caller removes these elements while `write` runs.
  void keep_during(ItemRange positions, FunctionRef<void()> write);
  /// For packed elements only. Each is atomic for a chunk at a time. `names` gets what is read.
  void read_run(std::uint64_t first, std::span<char> elements, Access access,
                KeptNames* names = nullptr);
  /// It writes all or none. `replaced` gets each chunk's part of the old elements, and
  /// `before_writing` may then change the new ones. A rearranging caller cannot count on them.
  void write_run(std::uint64_t first, std::string_view elements, Access access, Take replaced,
                 FunctionRef<void()> before_writing);
  /// Reads at least one element and at most the rest of its chunk, and returns how many.
  std::uint64_t read_some(std::uint64_t first, std::span<char> elements, Access access,
                          KeptNames* names);
  /// The same, and then writes back those that `change(count)` has changed. `originals` is scratch
  /// space of the same size. Throws `UsageError` if one of them has been written or removed
  /// meanwhile.
  std::uint64_t update_some(std::uint64_t first, std::span<char> elements,
                            std::span<char> originals, FunctionRef<void(std::uint64_t)> change,
                            Access access);

  /// If one of these throws, the sequence is as it was. `append` takes any number of packed ones.
  void append(std::string_view elements);
  void push_front(std::string_view element);
  /// Returns false if there are no elements.
  bool pop(End side, Take take);
  /// Keeps the first `size` elements. False if there are no others.
  bool truncate(std::uint64_t size);
  /// The same for elements with claims, which `list` finds in a chunk's part. The background may
  /// finish ending them, and keeps `handle` meanwhile.
  bool truncate(std::uint64_t size, const ObjectSpace& handle, ListClaims list);
  /// Adds elements until there are `size`. `next(count)` gives that many, at most a chunk's.
  /// False if there are more already.
  bool try_grow(std::uint64_t size, FunctionRef<std::string_view(std::uint64_t)> next);

  /// Runs `change`, which fills the copy and arms it before it writes an element.
  void rearrange(FunctionRef<void(UndoCopy&)> change) { rearrange(std::nullopt, change); }
  bool is_rearranged_by_caller() const;
  /// Give the result to `check_pass`, after each read and before using it.
  std::uint64_t begin_pass() const {
    const std::uint64_t order = order_;
    return order % 2 == 0 ? order : await_order();
  }
  void check_pass(std::uint64_t order) const {
    if (order_.load(std::memory_order_acquire) != order) [[unlikely]]
      check_reordered_by_caller(order);
  }

  /// Moves the stage into its chunk, and returns the end of what chunks now hold.
  std::uint64_t settle();
  /// Rises before stored elements leave the back, except for a pop whose chunk keeps its bytes,
  /// and before they are reordered.
  std::uint64_t chunk_cuts() const { return chunk_cuts_ + order_; }
  bool is_local(std::uint64_t position);
  void evict(std::uint64_t position);
  void prefetch(std::uint64_t position, Access access);
  /// In shared packets. It skips positions that hold no element.
  void prefetch(std::span<const std::uint64_t> positions, Access access);
  /// How many scattered positions are worth fetching at once.
  std::size_t batch_positions() const;

  void before_flush() override;
  /// A pop of the back lowers the end by one.
  std::uint64_t local_changes() const noexcept override { return end() + (2 * removals_); }
  void refuse_calls() noexcept override;

 private:
  friend class UndoCopy;

  // Dead chunks wait for the next flush until they reach either of these. That keeps a stack that
  // swings across a boundary, and a short queue, from writing to the pool at every step.
  static constexpr std::uint64_t kMaxDeadBytes = std::uint64_t{1} << 20;
  static constexpr std::uint64_t kMaxDeadChunks = 1000;
  static constexpr std::size_t kVersions = 256;
  static constexpr std::size_t kCacheLineBytes = 64;

  struct Visit {
    Access access = Access::kNormal;
    /// Whether the element's neighbours are likely to be wanted next.
    bool in_run = false;
  };

  struct Front {
    std::uint64_t moves;
    std::uint64_t position;
  };

  /// It is written under the main lock. Whoever holds an element may ask whether it is inside.
  struct SharedRange {
    ItemRange load() const { return {begin, end}; }
    void store(ItemRange range) {
      begin = range.begin;
      end = range.end;
    }

    std::atomic<std::uint64_t> begin{0};
    std::atomic<std::uint64_t> end{0};
  };

  Front front() const { return {front_moves_.load(std::memory_order_acquire), begin()}; }
  // A move is counted before it is made, so the front cannot have gone and come back unseen.
  bool is_still(Front seen) const {
    return begin() == seen.position && front_moves_.load(std::memory_order_relaxed) == seen.moves;
  }
  void move_front(std::uint64_t position) {
    front_moves_.store(front_moves_.load(std::memory_order_relaxed) + 1, std::memory_order_release);
    begin_.store(position, std::memory_order_release);
  }
  /// Whether the position has an element, and that is what its chunk holds.
  bool is_stored(std::uint64_t position) const {
    return position >= begin() && position < stored_end() &&
           (!elements_scrambled_ || is_restored({position, position + 1}));
  }
  std::uint64_t stored_end() const { return stored_end_.load(std::memory_order_acquire); }
  bool holds(const LineCache::Tag& tag, std::uint64_t line, std::uint64_t version) const {
    return tag.name == line + id_ && tag.version == version;
  }
  char* staged(std::uint64_t position, Packing packing) {
    return stage_.data() + (position - stored_end()) * packing.element_bytes;
  }
  // These two need the stage's lock, except to remove a stored element from the front.
  void remove(End side, std::uint64_t position) {
    if (side == End::kBack) return cut_back(position);
    move_front(position + 1);
    count_removal();
  }
  void cut_back(std::uint64_t new_end) {
    if (new_end < stored_end()) {
      if (new_end + 1 < end() || packing_.chunk_offset(new_end) == 0) ++chunk_cuts_;
      stored_end_.store(new_end, std::memory_order_release);
      stage_limit_ = 0;
      if (new_end < intact_.end) intact_.end.store(new_end, std::memory_order_release);
      intact_since_snapshot_.end = std::min(intact_since_snapshot_.end, new_end);
    }
    end_.store(new_end, std::memory_order_release);
    count_removal();
  }
  void count_removal() {
    if (!has_noted_removal_) [[unlikely]]
      note_removal();
    removals_.store(removals_.load(std::memory_order_relaxed) + 1, std::memory_order_release);
  }
  void note_writer() {
    if (!has_had_writer_.load(std::memory_order_acquire)) [[unlikely]]
      note_first_writer();
  }
  void note_first_writer();

  std::uint64_t position_of(End side, std::uint64_t index) const;
  void require_elements_slowly(ItemRange positions);
  [[noreturn]] static void throw_removed();
  std::unique_lock<Mutex> lock_stage(bool in_turn = true);
  /// Holds nothing if the element is in its chunk.
  std::unique_lock<Mutex> lock_if_staged(std::uint64_t position, bool in_turn = true);
  bool must_wait_to_write(ItemRange positions) const;
  void wait_to_write(ItemRange positions);
  /// Elements that lie together, and that no other caller can reach while this lasts.
  class WritableRun;
  void write_unpacked(std::uint64_t position, std::string_view element);
  void write_changes(std::uint64_t first, std::string_view elements, std::string_view originals,
                     Access access);
  Access look_ahead(Prefetcher& prefetcher, std::uint64_t position, Access access) const;
  Prefetcher& own_prefetcher() const;
  Visit visit(std::uint64_t position, Access access, Prefetcher* prefetcher = nullptr) const;
  /// These two give nothing if the element has left its chunk.
  bool try_read_stored(std::uint64_t position, Visit visit, Take take);
  ReadPin read_chunk(std::uint64_t position, Access access) const;
  /// `seen` is the version that the element's line had before the pin.
  void lend(const ReadPin& chunk, std::uint64_t position, Visit visit, std::uint64_t seen,
            Take take);
  void check_chunk(bool exists, std::string_view bytes) const;
  WritePin write_chunk(std::uint64_t position, Access access) const;
  WritePin write_chunk_in_turn(std::uint64_t position) const;
  void store_run(WritePin& chunk, std::uint64_t first, std::string_view elements);
  void store_one(WritableRun& run, std::uint64_t position, std::string_view element);
  void note_written(std::uint64_t position, std::string_view element);
  void invalidate(ItemRange positions);
  /// False unless the elements lie together.
  bool try_write_in_one_step(std::uint64_t first, std::string_view elements, Access access,
                             Take replaced, FunctionRef<void()> before_writing);
  void write_in_turn(std::uint64_t first, std::string_view elements, Access access);
  /// Empty if the chunks cannot all be resident at once.
  std::vector<WritePin> try_pin_run(ItemRange positions, Access access);
  void write_or_fail_rearrangement(std::uint64_t first, std::string_view elements, Access access);
  void prepare_to_swap(std::uint64_t position);
  void publish_position(std::uint64_t position);
  /// A pop that has the lock lets go of it, rather than wait for its element.
  std::unique_lock<Mutex> lock_ahead_of_pops();
  std::optional<ReadPin> hold_unless_swap_waits(std::uint64_t position);
  static void swap_pair(const std::array<Element, 2>& pair, runtime::JointSave& joint, Take moving);
  static bool try_swap_packed(const std::array<Element, 2>& pair, runtime::JointSave& joint,
                              Take moving);
  static bool try_swap_unpacked(const std::array<Element, 2>& pair, runtime::JointSave& joint,
                                Take moving);

  std::unique_lock<Mutex> lock_after_flush();
  /// The same, but it does not first finish an undo.
  std::unique_lock<Mutex> lock_for_undo();
  /// The same, once no resize is at work.
  std::unique_lock<Mutex> lock_after_resizing();
  /// The same as the first, once no other caller is resizing or rearranging the sequence.
  std::unique_lock<Mutex> lock_after_rearranging();
  /// The same, but it refuses a caller who is rearranging it.
  std::unique_lock<Mutex> lock_to_move_ends();
  std::unique_lock<Mutex> lock_for_flush();
  /// These two need the lock. In between, the ledger's `save_new` does not.
  ItemRange take_snapshot();
  void publish_snapshot();
  /// The same, but it leaves the stage alone. Some element must be stored.
  void publish_saved();
  /// All three steps under the lock, once the stage is drained.
  void publish_all();
  /// Tells the heap that the sequence has a removal which only a barrier will save.
  void note_removal();
  void drain();
  /// False if the stage's chunk is lost. The elements then stay staged.
  bool try_drain();
  void drain_if_local();
  void drain_into(WritePin& chunk);
  bool try_cover(containers::Deposit& deposit, std::uint64_t position,
                 std::string_view elements) const;
  bool try_stage(std::string_view elements);
  void append_covered(containers::Deposit& deposit, std::string_view elements);
  std::uint64_t place(std::uint64_t position, std::string_view elements,
                      containers::Deposit* deposit = nullptr);
  void prepare_to_free();
  void trim_if_much_is_dead();

  class CutElements;
  std::uint64_t place_beyond_end(std::uint64_t position, std::string_view elements);
  /// False if nothing is to go. `before` gets the first position that is, under both locks.
  bool try_cut(std::uint64_t size, FunctionRef<void(std::uint64_t)> before);
  void trim_after_resizing();

  /// The copy covers only the chunks of `part`, if that is given.
  void rearrange(std::optional<ItemRange> part, FunctionRef<void(UndoCopy&)> change);
  void begin_reordering();
  void end_reordering();
  std::uint64_t await_order() const;
  void check_reordered_by_caller(std::uint64_t since) const;
  std::unique_lock<Mutex> lock_if_undo_pending();
  void resume_undo();
  /// Whether an undo that has met a loss has written these back.
  bool is_restored(ItemRange positions) const;
  void resume_undo_to_read(ItemRange positions);
  void write_back_undo();
  void give_up_undo();
  /// False unless an undo cannot be finished, since a part of its copy is lost.
  bool try_clear_past_lost_undo();
  void secure_undo();
  void leave_undo_pending();
  void finish_undo();
  void overwrite(ItemRange positions, std::string_view elements);
  void save_first(ItemRange positions) const;

  const Packing packing_;
  const std::uint64_t id_;
  const std::uint64_t origin_;
  /// Not the main lock, because opening may flush.
  Mutex open_mutex_;
  std::atomic<bool> opened_{false};
  /// An undo is unfinished, so writers finish it first. Readers do too while the second is set.
  std::atomic<bool> undo_pending_{false};
  std::atomic<bool> elements_scrambled_{false};
  /// In order. If there are any, the undo has written back all the other positions.
  std::vector<ItemRange> undo_gaps_;
  mutable std::mutex undo_gaps_mutex_;
  /// Whether an element has ever been written in place. It is set under the stage's lock.
  std::atomic<bool> has_had_writer_{false};
  std::unique_ptr<containers::RangeLeases> leases_;
  std::unique_ptr<containers::ChunkTurns> turns_;
  /// Rises when a reordering begins and when it ends, so it is odd in between.
  std::atomic<std::uint64_t> order_{0};
  /// Positions from here to the end are in the stage.
  std::atomic<std::uint64_t> stored_end_{0};
  alignas(kCacheLineBytes) mutable std::array<std::atomic<std::uint64_t>, kVersions> versions_{};

  alignas(kCacheLineBytes) std::atomic<std::uint64_t> removals_{0};
  std::atomic<std::uint64_t> chunk_cuts_{0};

  alignas(kCacheLineBytes) Mutex mutex_;
  Mutex stage_mutex_;
  /// Whose callback is running under the stage's lock, if anyone's.
  std::atomic<const void*> stage_writer_{nullptr};
  std::atomic<std::uint64_t> front_moves_{0};
  std::atomic<std::uint64_t> begin_{0};
  std::atomic<std::uint64_t> end_{0};
  /// Zero, or the end of the positions whose chunks a resize needs. It is set under the main lock.
  std::atomic<std::uint64_t> kept_end_{0};
  std::atomic<bool> flush_waits_{false};
  std::atomic<std::uint32_t> waiting_swaps_{0};
  /// Since the last snapshot.
  bool has_noted_removal_ = false;
  /// Positions below this fit the stage, and their chunk exists.
  std::uint64_t stage_limit_ = 0;
  /// The positions of the last publication, and of the last snapshot for one, less those that may
  /// have been refilled since.
  SharedRange intact_;
  ItemRange intact_since_snapshot_;
  /// Of elements that are chunks by themselves, since dead chunks were last freed.
  std::uint64_t popped_bytes_ = 0;
  std::unique_ptr<containers::ChunkLedger> ledger_;
  /// What was staged when a flush last said that its chunk is lost.
  ItemRange reported_lost_;
  /// Since the last snapshot.
  std::atomic<bool> stage_was_written_{false};
  /// Taken before the main lock. It guards `undo_` and `rearranging_error_`.
  Mutex rearranging_mutex_;
  std::atomic<const void*> rearranger_{nullptr};
  /// False for a write that only borrows the undo copy.
  bool may_reorder_ = false;
  /// No other caller has reordered the elements since `order_` had the second's value.
  std::atomic<const void*> last_reorderer_{nullptr};
  std::atomic<std::uint64_t> order_before_reorderer_{0};
  std::unique_ptr<UndoCopy> undo_;
  std::exception_ptr rearranging_error_;
  /// Pops from all threads make one stream.
  Prefetcher pop_prefetcher_;
  std::array<char, kMaxPackedBytes> stage_{};
};

}  // namespace farheap::detail
