// Forward links are the list. Back links and the size are rebuilt from them after a crash.
//
// A new node is saved before any link to it, and an erased one goes after the links that bypass it.
// Nodes never change places, so any mix of saved forward links runs in list order and reaches every
// element that has been in the list since the last flush.
//
// The IDs make a walk mostly a strided stream. The lock is taken before any pin.
//
// `clear` cuts all the nodes out of the ring, and erases them afterwards. IDs are not used again,
// so meanwhile such a node is known by its ID. For later openings, the end node keeps those IDs
// from the first `clear`, or insertion that is not at the back. Until then its links say enough.
// If an opening cannot rule out such nodes and does not know their IDs, it goes on beyond a gap.
//
// If a rebuild meets a lost node, what lies beyond is unknown. The elements before it can still be
// read and overwritten. The rebuild is made again once a lost shard has returned.
//
// A reader of a published heap rebuilds in its own memory, and leaves strays where they are.
#include "farheap/detail/linked_nodes.hpp"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <initializer_list>
#include <mutex>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/pause_point.hpp"
#include "base/spin_lock.hpp"
#include "containers/common/at_hand.hpp"
#include "containers/common/bytes_of.hpp"
#include "containers/common/checkpoint.hpp"
#include "containers/common/deadlines.hpp"
#include "containers/common/deposit.hpp"
#include "containers/common/pinned_together.hpp"
#include "containers/common/rebuild.hpp"
#include "containers/common/remains.hpp"
#include "containers/common/strays.hpp"
#include "containers/common/thread_state.hpp"
#include "containers/list/list_nodes.hpp"
#include "containers/list/sound_walk.hpp"
#include "farheap/codec.hpp"
#include "farheap/detail/outside_group.hpp"
#include "farheap/detail/shared_state.hpp"
#include "farheap/detail/whole_call.hpp"
#include "farheap/guards.hpp"
#include "runtime/catalog/lost_keys.hpp"
#include "runtime/interface/abandoned_calls.hpp"
#include "runtime/interface/headroom.hpp"
#include "runtime/prefetch/thread_prefetcher.hpp"

namespace farheap::detail {
namespace {

using containers::bytes_of;
using containers::Checkpoint;
using containers::list::Id;
using containers::list::kFirstEndId;
using containers::list::kFirstMiddleId;
using containers::list::kIdGap;
using containers::list::kLongEndBytes;
using containers::list::Links;
using containers::list::links_of;
using containers::list::opposite;
using containers::list::pushed_ids_of;
using containers::list::PushedIds;
using containers::list::stored_ids_of;
using containers::list::WalkEnd;

// Large nodes may keep pushing each other out. Waiting under the lock is then better than starving.
constexpr int kMostFetchesWithoutLock = 16;

struct ListSummary {
  std::uint64_t size = 0;
  ItemRange end_ids{kFirstEndId, kFirstEndId};
  Id next_middle_id = kFirstMiddleId;

  bool has_used(Id id) const {
    return id >= kFirstMiddleId ? id < next_middle_id : end_ids.contains(id);
  }
  void add(Id id) {
    ++size;
    if (id >= kFirstMiddleId) {
      next_middle_id = std::max(next_middle_id, id + 1);
    } else {
      end_ids = {std::min(end_ids.begin, id), std::max(end_ids.end, id + 1)};
    }
  }
};

Links& change_links(WritePin& node) { return *reinterpret_cast<Links*>(node.bytes().data()); }

void store_ids(WritePin& end, const PushedIds& ids) {
  if (end.view().size() != kLongEndBytes) return;
  std::ranges::copy(bytes_of(ids), end.bytes().begin() + sizeof(Links));
}

void require_element(Id id) {
  if (id == LinkedNodes::kEnd) throw std::out_of_range("the end of a list holds no element");
}

[[noreturn]] void throw_erased() {
  throw NotFound("the list element has been erased, so its iterators are no longer valid");
}

void look_ahead(const ObjectSpace& space, std::uint64_t owner, Id id, std::size_t node_bytes,
                Access access) {
  if (id == LinkedNodes::kEnd) return;
  Prefetcher& prefetcher = runtime::thread_prefetcher(owner, 1, node_bytes);
  prefetcher.saw_chunk_bytes(node_bytes);
  prefetch_chunks(space, prefetcher.visit(id, {LinkedNodes::kEnd + 1, INT64_MAX}, space), access);
}

// Those that are beyond a node that cannot be read stay, for an opening to free as strays.
class ClearedNodes final : public containers::Remains {
 public:
  ClearedNodes(const ObjectSpace& handle, ListClaims list,
               std::shared_ptr<const std::uint64_t> owner, Id first)
      : Remains(handle, list), owner_(std::move(owner)), next_(first) {}

 private:
  bool is_empty() const override { return next_ == LinkedNodes::kEnd; }
  void skip_next() override { next_ = LinkedNodes::kEnd; }
  void free_next() override {
    std::optional<ValueChange> change;
    if (list() != nullptr) change.emplace(holder());
    unwrap(holder()).wait_to_erase_last();
    WritePin node = holder().write(bytes_of(next_), Access::kOnce);
    if (!node.exists()) throw_erased();
    const Id following = links_of(node.view()).next;
    const std::size_t bytes = node.view().size();
    if (change) change->replaces(node.view().substr(sizeof(Links)), list());
    node.erase_last();
    node.reset();
    if (change) change->commit();
    next_ = following;
    look_ahead(holder(), *owner_, next_, bytes, Access::kOnce);
  }

  const std::shared_ptr<const std::uint64_t> owner_;
  Id next_;
};

class Ring final : public LinkedNodes, public SharedState {
 public:
  explicit Ring(const ObjectSpace& space)
      : SharedState(space),
        checkpoint_(unwrap(space).unowned_handle(), sizeof(ListSummary)),
        rebuild_(unwrap(space).unowned_handle(), checkpoint_,
                 [this] { only_reads() ? follow_links_to_read() : follow_links(); }) {}

  void recover() {
    checkpoint_.recover([&](Checkpoint::State state, std::string_view summary) {
      if (state == Checkpoint::State::kExact) summary_ = Stored<ListSummary>::load(summary);
      if (state == Checkpoint::State::kNew) {
        if (only_reads()) return rebuild_.run();
        space().put(bytes_of(kEnd), bytes_of(Links{}));
        may_have_old_remains_ = false;
      } else if (state == Checkpoint::State::kStale) {
        return rebuild_.run();
      } else if (const std::optional<std::uint64_t> count = count_unless_lost()) {
        // The two are the end and the summary.
        may_have_old_remains_ = *count != summary_.size + 2;
        if (may_have_old_remains_ && !only_reads()) return rebuild_.run();
      }
      size_ = summary_.size;
      linked_ = summary_;
      note_if_back_needs_gap();
    });
  }
  void before_flush() override {
    unwrap(space()).let_attachment_rest();
    checkpoint_.save([&] { return std::string(bytes_of(summary_)); });
  }

  const ObjectSpace& node_space() const override { return space(); }
  Lifeline node_lifeline() const override { return lifeline(); }
  std::uint64_t size() const override {
    require_open();
    require_whole();
    const std::uint64_t nodes = is_clearing_ ? 0 : size_.load(std::memory_order_acquire);
    require_open();  // A list that is ending is emptied.
    return nodes;
  }
  Id neighbour(Id id, Side side, Access access) const override {
    if (id == kEnd && side == Side::kPrevious) require_whole();
    if (lacks_end_) return kEnd;
    ReadPin node = pin(id, access);
    const Id found = link(id, node, side);
    const std::size_t bytes = node.bytes().size();
    node.reset();
    look_ahead(found, bytes, access);
    return found;
  }
  void read(Id id, Access access, Take take) const override {
    require_element(id);
    take(pin(id, access).bytes().substr(sizeof(Links)));
  }
  void read_outermost(Side side, Take take) const override {
    for (Id missing = kEnd;;) {
      const Id id = neighbour(kEnd, side, Access::kNormal);
      require_element(id);
      if (id == missing) throw_erased();
      const ReadPin node = try_pin(id);
      if (!node) {
        missing = id;
      } else if (link(id, node, opposite(side)) == kEnd) {
        return take(node.bytes().substr(sizeof(Links)));
      }
    }
  }
  void walk(FunctionRef<bool(Id, std::string_view)> visit) override {
    if (lacks_end_) return;
    Cursor cursor{kEnd};
    with_cursors([&] { cursors_.push_back(&cursor); });
    const absl::Cleanup leave = [&] { with_cursors([&] { std::erase(cursors_, &cursor); }); };
    step(cursor, kEnd);
    std::string value;
    for (Id id = cursor; id != kEnd && !is_cleared(id); id = cursor) {
      ReadPin node = pin_under(cursor, id);
      if (!node) continue;
      value = node.bytes().substr(sizeof(Links));
      node.reset();
      if (visit(id, value)) step(cursor, id);
    }
  }
  bool has_value(Id id, std::string_view value) const override {
    const ReadPin node = try_pin(id);
    return node && node.bytes().substr(sizeof(Links)) == value;
  }
  void walk_past_losses(FunctionRef<void(Id, std::string_view)> visit) override {
    if (lacks_end_) return;
    const auto read = [this](Id id) { return copy_unless_lost(id); };
    const auto known_ids = [this](std::string_view end) -> std::optional<PushedIds> {
      if (!rebuild_.is_complete()) return pushed_ids_of(end);
      const auto lock = containers::lock_with_deadline(space(), mutex_);
      return pushed_ids(end);
    };
    const WalkEnd end =
        containers::list::walk_sound_nodes({read, known_ids}, [&](Id id, std::string_view node) {
          look_ahead(links_of(node).next, node.size(), Access::kOnce);
          visit(id, node.substr(sizeof(Links)));
        });
    if (end == WalkEnd::kMetErased) throw_erased();
    if (end == WalkEnd::kMetLoss)
      throw DataLost("a list has lost elements, and all that could be found have been visited");
  }
  void swap_values(Id id, LinkedNodes& other_list, Id other, Take moving) override {
    require_element(id);
    require_element(other);
    require_outside_group();
    unwrap(space()).check_writable();
    auto& other_ring = dynamic_cast<Ring&>(other_list);
    if (&other_ring == this && id == other) return fetch(id);
    const auto both_exist = [&](const WritePin& a, const WritePin& b) {
      return a.exists() && b.exists() && !is_cleared(id) && !other_ring.is_cleared(other);
    };
    runtime::JointSave joint(unwrap(space()), unwrap(other_ring.space()));
    if (joint.is_needed()) {
      save_links_to(id);
      other_ring.save_links_to(other);
    }
    if (!containers::try_swap_values({{{&space(), id}, {&other_ring.space(), other}}},
                                     sizeof(Links), joint, both_exist, moving)) {
      throw_erased();
    }
  }
  void write(Id id, std::string_view value) override {
    require_element(id);
    runtime::Space& objects = unwrap(space());
    for (runtime::Headroom headroom(objects, bytes_of(id), sizeof(Links) + value.size());;
         headroom.wait()) {
      WritePin node = pin_for_write(id);
      if (!objects.try_resize(node, headroom, node.view().substr(0, sizeof(Links)))) continue;
      std::ranges::copy(value, node.bytes().begin() + sizeof(Links));
      return;
    }
  }
  void update(Id id, FunctionRef<std::string_view(std::string_view)> change) override {
    require_element(id);
    WritePin node = pin_for_write(id);
    const std::string_view value = [&] {
      const detail::DuringCallback during(node);
      return change(node.view().substr(sizeof(Links)));
    }();
    if (node.view().size() != sizeof(Links) + value.size())
      node.resize(sizeof(Links) + value.size());
    std::ranges::copy(value, node.bytes().begin() + sizeof(Links));
  }

  Id insert(Id id, Side side, std::string_view value) override {
    require_whole();
    const Checkpoint::Change change(checkpoint_);
    if (id != kEnd || side == Side::kNext || back_needs_gap_) lengthen_end();
    for (containers::Deposit deposit(space());; deposit.wait()) {
      unwrap(space()).wait_for_outbox();
      const auto lock = lock_with_nodes(id, {side});
      Links links;
      links.on(opposite(side)) = id;
      links.on(side) = links_of(pin(id, Access::kNormal).bytes()).on(side);
      const Id added = unused_id(links);
      if (!deposit.try_cover({added, added + 1}, sizeof links + value.size())) continue;
      fetch(links.on(side));
      // If the links cannot be made, the next insertion here overwrites it, or an opening frees it.
      WritePin node = deposit.put(added, std::string(bytes_of(links)).append(value));
      unwrap(space()).save_first(node);
      node.reset();
      being_linked_ = added;
      const runtime::CallCleanup end_linking([this] { being_linked_ = kEnd; });
      auto [near, far] = pin_together(std::array{id, links.on(side)});
      if (containers::list::is_pushed(added)) note_push(id == kEnd ? near : far, added);
      change_links(near).on(side) = added;
      change_links(far.exists() ? far : near).on(opposite(side)) = added;
      summary_.add(added);
      size_.store(summary_.size, std::memory_order_release);
      return added;
    }
  }
  Id erase(Id id, Take take) override { return erase(id, std::nullopt, take).value_or(kEnd); }
  bool erase_if_equal(Id id, std::string_view expected, Take take) override {
    return erase(id, expected, take).has_value();
  }
  bool pop(Side side, Take take) override {
    if (size() == 0) return false;
    const Checkpoint::Change change(checkpoint_);
    const auto lock = lock_with_nodes(kEnd, {side, side});
    const Id id = neighbour(kEnd, side, Access::kNormal);
    if (id != kEnd) unlink(id, std::nullopt, take);
    return id != kEnd;
  }
  void clear(const ObjectSpace& handle, ListClaims list) override {
    require_outside_group();
    unwrap(space()).check_writable();
    if (size() == 0) return;
    const WholeCall whole;
    containers::Remains::free(std::make_shared<ClearedNodes>(handle, list, owner_, cut_out_all()));
  }
  void wait_for_clears() const override {
    containers::wait_with_deadline(space(), [this] { return owner_.use_count() == 1; });
  }

  bool is_local(Id id) const override { return space().is_local(bytes_of(id)); }
  void evict(Id id) const override { space().evict(bytes_of(id)); }
  void prefetch(Id id, Access access) const override {
    prefetch_chunks(space(), {.first_item = id, .count = 1}, access);
  }

 private:
  /// Where a walk stands. Erasing that node moves it on, under the node's write pin.
  using Cursor = std::atomic<Id>;

  bool only_reads() const { return unwrap(space()).heap().is_published(); }
  Id link(Id id, const ReadPin& node, Side side) const {
    if (side == Side::kPrevious && has_mended_links_) [[unlikely]] {
      const std::lock_guard lock(mended_lock_);
      if (const auto found = mended_.find(id); found != mended_.end()) return found->second;
    }
    return links_of(node.bytes()).on(side);
  }

  void with_cursors(FunctionRef<void()> use) {
    const std::lock_guard lock(cursors_lock_);
    use();
  }
  // Empty if the node has been cleared, or erased, which makes the cursor leave it.
  ReadPin pin_under(const Cursor& cursor, Id id) const {
    ReadPin node = try_pin(id);
    if (!node && cursor == id && !is_cleared(id)) throw_erased();
    return node;
  }
  // The pin keeps the next node in the list until the cursor is on it.
  void step(Cursor& cursor, Id from) const {
    ReadPin node = pin_under(cursor, from);
    if (!node) return;
    const Id next = cursor = links_of(node.bytes()).next;
    const std::size_t bytes = node.bytes().size();
    node.reset();
    look_ahead(next, bytes, Access::kNormal);
  }

  // Empty if it has been erased.
  std::optional<std::string> copy_unless_lost(Id id) const try {
    return std::string(try_pin(id, Access::kOnce).bytes());
  } catch (const DataLost&) {
    return std::nullopt;
  }

  // These three need the lock.
  PushedIds pushed_ids(std::string_view end) const {
    const ItemRange used = summary_.end_ids;
    const ItemRange cleared{cleared_ends_begin_, cleared_ends_end_};
    // A gap stays doubtful, since no search could get through it.
    const bool has_open_gap = used.size() >= kIdGap && cleared.empty();
    if (!may_have_old_remains_ && !has_open_gap) return {used, cleared};
    if (const std::optional<PushedIds> stored = pushed_ids_of(end)) return {used, stored->doubtful};
    // Nothing has ever been erased.
    if (summary_.size == used.size() + (summary_.next_middle_id - kFirstMiddleId))
      return {used, {}};
    PushedIds ids{used, used};
    ids.learn_of_element(links_of(end).next);
    ids.learn_of_element(links_of(end).previous);
    return ids;
  }
  // It comes before the links change.
  void note_push(WritePin& end, Id added) const {
    if (end.view().size() != kLongEndBytes) return;
    PushedIds ids = pushed_ids(end.view());
    ids.used = {std::min(ids.used.begin, added), std::max(ids.used.end, added + 1)};
    store_ids(end, ids);
  }
  void note_if_back_needs_gap() {
    back_needs_gap_ = may_have_old_remains_ && summary_.end_ids.end == kFirstEndId;
  }
  // Makes the end node keep the IDs. Release 0.6 would leave them stale, so it must keep out.
  void lengthen_end() {
    runtime::Space& nodes = unwrap(space());
    if (has_long_end_ || !nodes.is_flushed() || nodes.is_ending()) return;
    nodes.heap().catalog().allow_format_7_records();
    const auto lock = lock_with_nodes(kEnd, {});
    WritePin end = pin_for_write(kEnd);
    PushedIds ids = pushed_ids(end.view());
    if (may_have_old_remains_ && !stored_ids_of(end.view())) ids.leave_gaps_on_unused_sides();
    const std::string longer =
        std::string(end.view().substr(0, sizeof(Links))).append(bytes_of(ids));
    nodes.resize(end, longer.size(), longer, /*unpaid=*/true);
    summary_.end_ids = ids.used;
    has_long_end_ = true;
  }

  // Or else a restart would not find a value that has moved to a new node.
  void save_links_to(Id id) {
    if (const std::lock_guard lock(linked_lock_); linked_.has_used(id)) return;
    const runtime::OpenChange change(unwrap(space()).gate());
    // The holder of the lock may be waiting for the caller's update.
    std::optional<ListSummary> covered;
    if (const std::unique_lock no_insertion{mutex_, std::try_to_lock}) covered = summary_;
    containers::wait_with_deadline(space(), [&] { return being_linked_ != id; });
    unwrap(space()).save_all_even_under_pins();
    const std::lock_guard lock(linked_lock_);
    linked_ = covered.value_or(linked_);
  }

  void require_whole() const {
    if (rebuild_.is_complete()) return;
    throw DataLost("a list has lost an element, and with it the links to all that follow");
  }
  std::optional<std::uint64_t> count_unless_lost() const try {
    return space().count();
  } catch (const DataLost&) {
    return std::nullopt;
  }
  Id unused_id(Links links) const {
    const bool is_front = links.next != kEnd && links.previous == kEnd;
    Id next = links.next == kEnd ? summary_.end_ids.end
              : is_front         ? summary_.end_ids.begin - 1
                                 : summary_.next_middle_id;
    return runtime::first_sound_id(unwrap(space()), [&] { return is_front ? next-- : next++; });
  }

  // Takes the lock, but waits without it for the nodes that are on this path.
  std::unique_lock<Mutex> lock_with_nodes(Id start, std::initializer_list<Side> path) {
    int fetches = 0;
    return containers::lock_with_resident(
        space(), [this] { return containers::lock_with_deadline(space(), mutex_); },
        [&] {
          return ++fetches > kMostFetchesWithoutLock ? std::nullopt : first_remote(start, path);
        });
  }
  std::optional<Id> first_remote(Id id, std::initializer_list<Side> path) const {
    for (const Side* side = path.begin();; ++side) {
      const std::optional<ReadPin> node = unwrap(space()).read_if_resident(bytes_of(id));
      if (!node) return id;
      if (!*node || is_cleared(id) || side == path.end()) return std::nullopt;
      id = links_of(node->bytes()).on(*side);
    }
  }

  ReadPin pin(Id id, Access access) const {
    ReadPin node = try_pin(id, access);
    if (!node) throw_erased();
    return node;
  }
  void fetch(Id id) const { pin(id, Access::kNormal); }
  WritePin pin_for_write(Id id) const {
    WritePin node = space().write(bytes_of(id));
    if (!node.exists() || is_cleared(id)) throw_erased();
    return node;
  }
  // The last one's pin is empty if it is the same node as the one before.
  template <std::size_t kCount>
  std::array<WritePin, kCount> pin_together(const std::array<Id, kCount>& ids) const {
    std::array<containers::NumberedObject, kCount> nodes;
    for (std::size_t i = 0; i < kCount; ++i) nodes[i] = {&space(), ids[i]};
    std::array<WritePin, kCount> pins;
    containers::pin_together(nodes, pins);
    for (const WritePin& node : pins) {
      if (node.is_held() && !node.exists()) throw_erased();
    }
    return pins;
  }

  void look_ahead(Id id, std::size_t node_bytes, Access access) const {
    detail::look_ahead(space(), *owner_, id, node_bytes, access);
  }

  // Returns the first of the nodes.
  Id cut_out_all() {
    const Checkpoint::Change change(checkpoint_);
    lengthen_end();
    const auto lock = lock_with_nodes(kEnd, {});
    WritePin end = pin_for_write(kEnd);
    const Id first = std::exchange(change_links(end), {}).next;
    is_clearing_ = true;
    cleared_ends_begin_ = summary_.end_ids.begin;
    cleared_ends_end_ = summary_.end_ids.end;
    cleared_middle_end_ = summary_.next_middle_id;
    may_have_old_remains_ = false;  // Those IDs include theirs.
    store_ids(end, pushed_ids(end.view()));
    pause_point("list.clearing");
    size_.store(summary_.size = 0, std::memory_order_release);
    is_clearing_ = false;
    return first;
  }
  // Ask it with the node pinned. A write that finds it false then comes before the node's end.
  bool is_cleared(Id id) const {
    if (is_clearing_) return id != kEnd;
    if (id >= kFirstMiddleId) return id < cleared_middle_end_;
    return id >= cleared_ends_begin_ && id < cleared_ends_end_;
  }
  ReadPin try_pin(Id id, Access access = Access::kNormal) const {
    ReadPin node = space().read(bytes_of(id), access);
    return is_cleared(id) ? ReadPin() : std::move(node);
  }

  std::optional<Id> erase(Id id, std::optional<std::string_view> expected, Take take) {
    require_element(id);
    require_whole();
    const Checkpoint::Change change(checkpoint_);
    std::size_t value_bytes = 0;
    std::unique_lock lock = lock_with_nodes(id, {Side::kNext, Side::kPrevious, Side::kPrevious});
    const std::optional<Id> next = unlink(id, expected, [&](std::string_view value) {
      value_bytes = value.size();
      take(value);
    });
    lock.unlock();
    if (next) look_ahead(*next, sizeof(Links) + value_bytes, Access::kNormal);
    return next;
  }
  // All that can fail comes before the first change.
  std::optional<Id> unlink(Id id, std::optional<std::string_view> expected, Take take) {
    if (expected && !try_pin(id)) return std::nullopt;
    const Links links = links_of(pin(id, Access::kNormal).bytes());
    auto [node, before, after] = pin_together(std::array{id, links.previous, links.next});
    const std::string_view value = node.view().substr(sizeof(Links));
    if (expected && value != *expected) return std::nullopt;
    take(value);
    node.erase_last();
    change_links(before).next = links.next;
    change_links(after.exists() ? after : before).previous = links.previous;
    with_cursors([&] {
      for (Cursor* cursor : cursors_) {
        if (*cursor == id) *cursor = links.next;
      }
    });
    size_.store(--summary_.size, std::memory_order_release);
    return links.next;
  }

  // Nothing is inserted or erased before this has succeeded.
  void follow_links() {
    const Checkpoint::Change change(checkpoint_);
    const bool is_new = !space().read(bytes_of(kEnd));
    if (is_new) space().put(bytes_of(kEnd), bytes_of(Links{}));
    summary_ = {};
    const std::string old_end(pin(kEnd, Access::kNormal).bytes());
    const std::optional<PushedIds> stored = stored_ids_of(old_end);
    if (stored) summary_.end_ids = stored->used;
    containers::list::IdSet reached;
    Id id = kEnd;
    do {
      const Id previous = std::exchange(id, neighbour(id, Side::kNext, Access::kOnce));
      WritePin node = pin_for_write(id);
      if (links_of(node.view()).previous != previous) change_links(node).previous = previous;
      reached.add(id);
      if (id != kEnd) {
        summary_.add(id);
      } else if (stored && stored->used != summary_.end_ids) {
        // The links have led to a push that the end node had not saved.
        store_ids(node, pushed_ids(old_end));
      }
    } while (id != kEnd);
    // Besides the elements, there are the end, the summary and the mark.
    const auto has_no_strays = [&] { return count_unless_lost() == summary_.size + 3; };
    if (has_no_strays()) {
      may_have_old_remains_ = false;
    } else {
      containers::erase_unwanted(space(), [&](std::string_view key) {
        return Checkpoint::owns(key) || reached.contains(Stored<Id>::load(key));
      });
      may_have_old_remains_ = !has_no_strays() && !is_new;  // Counting saves the erasures.
    }
    note_if_back_needs_gap();
    size_ = summary_.size;
  }

  void follow_links_to_read() {
    lacks_end_ = !space().read(bytes_of(kEnd));
    if (lacks_end_) return;
    summary_ = {};
    if (const auto stored = stored_ids_of(pin(kEnd, Access::kNormal).bytes()))
      summary_.end_ids = stored->used;
    Id id = kEnd;
    do {
      const Id previous = std::exchange(id, neighbour(id, Side::kNext, Access::kOnce));
      if (links_of(pin(id, Access::kOnce).bytes()).previous != previous) {
        const std::lock_guard lock(mended_lock_);
        mended_[id] = previous;
        has_mended_links_ = true;
      }
      if (id != kEnd) summary_.add(id);
    } while (id != kEnd);
    size_ = summary_.size;
  }

  /// Each unfinished `clear` shares it.
  const std::shared_ptr<const std::uint64_t> owner_ =
      std::make_shared<std::uint64_t>(containers::new_owner_id());
  Checkpoint checkpoint_;
  Mutex mutex_;
  ListSummary summary_;
  mutable containers::Rebuild rebuild_;
  std::atomic<std::uint64_t> size_{0};
  /// To readers with no lock, a `clear` happens as this is set. It stands in for the size and the
  /// next three while those change.
  std::atomic<bool> is_clearing_{false};
  /// The IDs that had been used at the last `clear`.
  std::atomic<Id> cleared_ends_begin_{kFirstEndId};
  std::atomic<Id> cleared_ends_end_{kFirstEndId};
  std::atomic<Id> cleared_middle_end_{kFirstMiddleId};
  /// Of a `clear` in an earlier opening.
  std::atomic<bool> may_have_old_remains_{true};
  std::atomic<bool> has_long_end_{false};
  std::atomic<bool> back_needs_gap_{false};
  /// The nodes whose links are known to be saved.
  ListSummary linked_;
  std::atomic<Id> being_linked_{kEnd};
  SpinLock linked_lock_;
  SpinLock cursors_lock_;
  std::vector<Cursor*> cursors_;
  /// The rest is a reader's. A list that no owner has opened has no end node.
  std::atomic<bool> lacks_end_{false};
  std::atomic<bool> has_mended_links_{false};
  mutable SpinLock mended_lock_;
  /// The back links that are not as they are stored.
  absl::flat_hash_map<Id, Id> mended_;
};

}  // namespace

std::shared_ptr<LinkedNodes> LinkedNodes::open(const ObjectSpace& space) {
  const std::shared_ptr<Ring> ring = SharedState::of<Ring>(space);
  ring->recover();
  return ring;
}

}  // namespace farheap::detail
