// One call of `Heap::atomically`: it runs the body, and then makes its changes at once.
//
// The group takes a write pin on each object that it uses, but changes only private copies until it
// commits. It lets go of every pin before it waits, so it neither deadlocks with other groups nor
// makes them wait for the network. It then pins them again, and starts the body afresh if one that
// it had read has changed. So the body never sees a mix of states.
//
// A group that is large, or keeps being overtaken, becomes the heap's one *senior* group, which
// keeps its pins while it waits for an object. So does one that would wait while its body holds a
// read guard, which it cannot let go of. A `clear` of a container that it has used restarts it.
//
// The body's plain reads take part too. plain_reads.cpp has their rules.
//
// A freed object goes with the group only if every plain write is saved, since one of those may
// have removed a pointer to it. Otherwise it waits for a barrier, as a plain free does, and what
// goes with the group is a note for the collector.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <exception>
#include <forward_list>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "farheap/function_ref.hpp"
#include "farheap/group.hpp"
#include "farheap/object_id.hpp"
#include "farheap/task.hpp"
#include "runtime/groups/member_room.hpp"
#include "runtime/groups/members.hpp"
#include "runtime/interface/caller.hpp"
#include "runtime/interface/headroom.hpp"
#include "runtime/interface/journal_room.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::runtime {

class Catalog;

class OpenGroup final : public GroupHooks {
 public:
  /// While this lasts, the library's own code may write as it does outside a group.
  class OutsideBody {
   public:
    explicit OutsideBody(OpenGroup& group) : caller_(group.caller_), before_(caller_.group()) {
      caller_.set_group(nullptr);
    }
    OutsideBody(const OutsideBody&) = delete;
    OutsideBody& operator=(const OutsideBody&) = delete;
    ~OutsideBody() { caller_.set_group(before_); }

   private:
    Caller& caller_;
    GroupHooks* before_;
  };

  explicit OpenGroup(OpenHeap& heap);
  OpenGroup(const OpenGroup&) = delete;
  OpenGroup& operator=(const OpenGroup&) = delete;
  ~OpenGroup() override;

  /// The caller's group, if a plain read of this space must take part in it. Otherwise null.
  static OpenGroup* around_read_of(const Space& space);
  /// Makes a plain read through that group. If false, the caller reads past it. `read` may run
  /// twice.
  static bool try_read_through(const Space& space, FunctionRef<void(OpenGroup&)> read);

  void run(FunctionRef<void()> body);
  bool has_held_frees() const { return !held_frees_.empty(); }

  /// As the calls of `Group`.
  std::optional<std::string_view> read(Space& space, std::string_view key);
  std::optional<std::span<char>> change(Space& space, std::string_view key);
  /// `unpaid` is for a write that only moves bytes, so as to free others. It spends no credit,
  /// unless the group has other puts in that container.
  void put(Space& space, std::string_view key, std::string_view value, bool unpaid = false);
  void create(Space& space, std::string_view key, std::string_view value, bool unpaid = false);
  bool erase(Space& space, std::string_view key);
  bool peek(Space& space, std::string_view key, FunctionRef<void(std::string_view)> visit);
  ObjectId make_object(std::string_view bytes);
  /// Before the program erases a key there. If that is a free, it may throw, or wait for other
  /// heaps. False if the free must be dropped.
  bool prepare_to_erase(Space& space, std::string_view key);

  std::uint64_t new_id();
  /// If true, the commit will not wait for earlier groups to be saved.
  bool try_admit();

  void wait_for_holder(FunctionRef<bool()> ready) override;
  void step_out(FunctionRef<void()> step) override;
  void note_named_object() override { plain_.has_named_object = true; }
  /// For a call that threw halfway: the group throws this, even if the body catches it.
  void fail(std::exception_ptr error) { failure_ = std::move(error); }
  /// The body starts again unless this is true just before the changes, with all pins held.
  void commit_only_if(std::function<bool()> condition) {
    conditions_.push_back(std::move(condition));
  }
  /// `action` runs once, when the group has made its changes or has dropped them. It must not throw
  /// or wait. After changes, it runs before `Space::end_changes`. It is destroyed after the pins.
  void when_settled(std::function<void(bool committed)> action) {
    when_settled_.push_back(std::move(action));
  }

 private:
  /// Not a `std::exception`, so that a body's own handlers let it pass.
  struct Overtaken {};
  // A group keeps its objects through a miss only this long, since others may want them.
  static constexpr Duration kLongestHeldMiss = std::chrono::milliseconds(20);

  using Headrooms = std::forward_list<Headroom>;
  /// A free that waits for a barrier.
  struct HeldFree {
    Member* object;
    std::optional<WritePin> note;
  };

  /// A container that the body has used, and its `DropGate::stamp` from before that.
  struct UsedSpace {
    Space* space;
    std::uint64_t stamp;
    bool spends_credit = false;
  };

  /// About the plain reads of this run of the body.
  struct PlainReads {
    bool is_reading = false;
    std::size_t pinned_bytes = 0;
    bool has_unpinned_reads = false;
    bool has_named_object = false;
    /// The body must start again, but has not been told.
    bool is_behind = false;
    /// The group has gone on to lock what one of them had only shared.
    bool has_upgraded = false;
    /// Of the last one that kept no pin.
    std::string copy;
    std::shared_ptr<ChangeWatch> watch;
  };

  std::optional<std::string_view> read_plainly(Space& space, std::string_view key);
  std::optional<std::string_view> read_behind(Space& space, std::string_view key);
  std::optional<std::string_view> read_unpinned(Space& space, std::string_view key);
  /// With the group's objects still held.
  static bool wait_briefly(Space& space, std::string_view key, FunctionRef<bool()> try_pin);
  ChangeWatch& watch();
  void upgrade(Member& member);
  /// False if it does not wait and would have to.
  bool pin(Member& member, bool waits);
  void release(Member& member);
  std::optional<std::string_view> read_member(Space& space, std::string_view key);

  bool try_once(FunctionRef<void()> body);
  void settle(bool committed);
  void run_actions(bool committed);
  [[noreturn]] void restart();
  Catalog& catalog_with_ids();
  void check_usable(const Space& space);
  /// It sets `lacks_pins_` where pinning the object would wait.
  Member& try_member(Space& space, std::string_view key);
  Member& member(Space& space, std::string_view key);
  Member& add_member(Space& space, std::string_view key);
  UsedSpace& note_use_of(Space& space);
  bool is_unpaid(const Member& member) { return !note_use_of(*member.space).spends_credit; }
  bool is_cleared() const;
  /// Whether anything has changed that no pin protects.
  bool is_outdated() const {
    return is_cleared() || (plain_.watch && plain_.watch->is_any_read_changed());
  }
  void set_value(Member& member, std::string_view value);
  /// Throws if the group would write too much.
  void count_change(Member& member, std::size_t value_bytes);
  bool body_holds_pins() const;
  void give_way_if_body_holds_pins();

  /// Runs a step that may wait for the pool, with no pin held.
  void wait_unpinned(FunctionRef<void()> step);
  bool become_senior_if_due();
  void keep_known(Space& space);
  void release_all();
  /// For a senior that is about to wait for this object. True if it has released its members.
  bool let_go_if_miss_is_slow(Space& space, std::string_view key);
  void pin_all();

  void commit();
  struct MirrorRoom;
  void gather_mirror_room(MirrorRoom& room);
  void gather_headroom(Headrooms& headrooms);
  JournalRoom::Admission gather_journal_room(Headrooms& headrooms, std::size_t bytes);
  bool is_free(const Member& member) const;
  bool must_hold_frees();
  void list_held_frees();
  void enter_gates();
  void leave_gates(std::size_t count);
  void announce_changes();
  void keep_old_values();
  void apply(Headrooms& headrooms);
  void hold_frees();

  OpenHeap& heap_;
  const OpenChange change_{heap_.gate()};
  Caller& caller_;
  /// The body may end the last of the program's handles, and the group's changes come later.
  std::vector<std::shared_ptr<Space>> temporaries_;
  MemberRoom member_room_{heap_.budget()};
  Members members_;
  absl::InlinedVector<UsedSpace, 4> used_spaces_;
  std::vector<HeldFree> held_frees_;
  std::size_t changed_bytes_ = 0;
  bool has_changes_ = false;
  std::optional<std::uint64_t> lowest_new_number_;
  /// The body writes to no other heap, so once is enough.
  bool has_saved_unlinks_ = false;
  bool may_note_frees_ = true;
  /// The body must start again, even if it has swallowed the exception that says so.
  bool is_overtaken_ = false;
  bool lacks_pins_ = false;
  /// The next `pin_all` first waits for eviction to make up for `member_room_`.
  bool awaits_eviction_ = false;
  bool is_admitted_ = false;
  bool may_wait_for_pool_ = true;
  bool has_run_actions_ = false;
  bool is_under_write_guard_ = false;
  bool is_in_body_ = false;
  /// Those of the guards that the caller holds around the group.
  const std::size_t outer_read_pins_ = caller_.read_pins();
  const int outer_exceptions_ = std::uncaught_exceptions();
  std::size_t shared_pins_ = 0;
  PlainReads plain_;
  /// Runs that were wasted because plain reads held too little.
  bool has_lost_upgrade_ = false;
  int lost_unpinned_reads_ = 0;
  int restarts_ = 0;
  std::exception_ptr failure_;
  std::unique_lock<Mutex> seniority_;
  /// The containers that the group keeps known while it has nothing of theirs pinned.
  std::vector<Space*> kept_spaces_;
  absl::InlinedVector<std::function<bool()>, 2> conditions_;
  std::vector<std::function<void(bool)>> when_settled_;
};

}  // namespace farheap::runtime

namespace farheap {

inline runtime::OpenGroup& unwrap(const Group& group) { return group.open_; }

}  // namespace farheap
