// A heap's own records: its roots, the IDs that it has issued, and containers that are to be freed.
// docs/internals/heap-format.md gives their layout.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "client/write_batch.hpp"
#include "farheap/object_space.hpp"
#include "farheap/ptr.hpp"
#include "farheap/task.hpp"
#include "protocol/object.hpp"
#include "runtime/catalog/mirrors.hpp"
#include "runtime/catalog/name_locks.hpp"
#include "runtime/catalog/object_ids.hpp"
#include "runtime/catalog/owning_stores.hpp"
#include "runtime/catalog/pending_frees.hpp"
#include "runtime/catalog/pointer_ids.hpp"
#include "runtime/catalog/recycler.hpp"
#include "runtime/catalog/root_layouts.hpp"
#include "runtime/catalog/temporary_lender.hpp"
#include "runtime/catalog/unfinished_clears.hpp"
#include "runtime/collector/collector.hpp"
#include "runtime/formats/inherited_losses.hpp"
#include "runtime/groups/heap_groups.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::runtime {

class Catalog final : public CatalogHooks {
 public:
  static constexpr std::string_view kFormatKey = "format";
  struct Root {
    std::uint64_t id = 0;
    /// Without its layouts.
    RootType type;
  };
  static Root decode_root(std::string_view record);

  explicit Catalog(OpenHeap& heap);
  static std::unique_ptr<CatalogHooks> make(OpenHeap& heap) {
    return std::make_unique<Catalog>(heap);
  }

  /// Checks the heap's format, and starts to free what an earlier owner left behind.
  void start();
  /// Marks the heap as one that may hold records that release 0.2 would misread, such as a journal,
  /// before any ordinary write that ends later.
  void allow_format_3_records();
  /// The same for records that release 0.3 would misread, which then refuses the heap.
  void allow_format_4_records();
  /// The same for release 0.4.
  void allow_format_5_records();
  /// The same for release 0.6.
  void allow_format_7_records();
  HeapGroups& groups() { return groups_; }
  const Mirrors& mirrors() const { return mirrors_; }
  const RootLayouts& layouts() const { return layouts_; }
  Collector& collector() { return collector_; }
  /// Waits for the temporaries that are being freed, and forgets the empty ones.
  void finish();
  /// The same, and then makes the mirrors and spare copies that earlier releases did not, or
  /// throws.
  void make_missing_copies();
  /// Before the flush that precedes publishing.
  void settle_mirrors();
  /// After it, while the gate is held. Throws if readers could not use the heap as it is.
  void check_may_publish();
  /// Frees what the temporaries that are still in use own, and saves that. It empties them, so the
  /// gate must be sealed, and the heap must end next, whatever happens.
  void end_live_temporaries() noexcept;
  /// Starts nothing more.
  void stop() override { stopped_ = true; }
  bool is_stopped() const { return stopped_; }
  /// Whether a close is waiting for the chores to end.
  bool is_finishing() const { return is_finishing_; }
  /// Runs it in the background. Closing waits for it.
  void spawn_chore(std::function<void()> chore);
  /// For writes that the next owner can make as well.
  void spawn_if_pool_saves(std::function<void()> chore);
  /// Repeats background work for as long as it throws `Unavailable`, and the heap is open.
  void outlast_outages(FunctionRef<void()> work) const;
  bool is_idle() const override { return chores_ == 0; }
  bool is_behind_clear(const GuardWaits* waits) const override {
    return unfinished_clears_.has_only_others(waits);
  }
  OwningStores& owning_stores() { return owning_stores_; }
  PendingFrees& pending_frees() { return pending_frees_; }
  /// Waits for the frees that are pending now, unless the caller's guard could be in their way.
  void await_pending_frees();
  /// The same until `is_enough`, for a caller that may be writing. It gives up only on frees that
  /// may be waiting for that write.
  void await_pending_frees_until(FunctionRef<bool()> is_enough);
  /// Makes the library's own copies of fields stop naming this heap's objects, and starts to free
  /// what only they have kept.
  using EndNames = void (*)(std::uint64_t heap);
  /// Call it before local fields inherit a claim. `end_live_temporaries` then calls `end`.
  void note_inheritance(EndNames end) {
    if (end_names_ == nullptr) end_names_ = end;
  }
  HintRoom& hint_room() override { return hint_room_; }
  UnfinishedClears& unfinished_clears() { return unfinished_clears_; }

  /// Throws `DataLost` if every copy of their record is lost.
  const PointerIds& pointer_ids() const;
  /// The same, but then it is just the heap's own ID, which no other heap's pointer can hold.
  const PointerIds& known_pointer_ids() const { return pointer_ids_; }
  const InheritedLosses& inherited_losses() const { return inherited_losses_; }
  bool are_pointer_ids_lost() const { return loss_of_pointer_ids_.has_value(); }
  /// True too if nobody can tell any more.
  bool is_imported() const;
  /// For a heap that has just been filled from an export, whose oldest pointers hold `original`. It
  /// takes effect at the next opening.
  void adopt_pointers(std::uint64_t original);
  /// Whether the container's records must have been put through this heap for that to see them.
  static bool is_read_on_adoption(protocol::ContainerId container);
  /// What the records of a heap that is not open here say of it.
  struct Outline {
    explicit Outline(protocol::HeapId heap);
    /// It needs all the records in these.
    static std::vector<protocol::ContainerId> sources();
    void add(protocol::ContainerId container, std::string_view key, std::string_view record);

    std::uint64_t pointer_id;  // That its oldest pointers hold.
    std::vector<protocol::ContainerId> lasting_containers;
  };
  /// Every container but mirrors, temporaries, garbage and the list of those.
  std::vector<protocol::ContainerId> lasting_containers();
  struct RootIds {
    std::vector<protocol::ContainerId> containers;
    std::vector<std::uint64_t> objects;
  };
  RootIds root_ids();
  /// The mangled names of those types, among all that the roots reach.
  std::vector<std::string> root_codecs_that_hide_pointers();

  Space& objects() const { return objects_; }
  std::uint64_t new_id() { return new_ids(1); }
  std::uint64_t first_own_id() const override { return first_own_id_; }
  std::uint64_t next_id() const override { return next_id_; }

  /// Whether the next ID needs no round trip.
  bool has_ids() const { return next_id_ < ids_end_; }
  /// It is placed near `near`, or else near what the value points to, if it can be.
  ObjectId new_object_id(std::string_view bytes, ObjectId near = {});
  ObjectId make_object(std::string_view bytes, ObjectId near = {});

  ObjectSpace root_space(std::string_view name, std::string_view tag);
  ObjectId root_object(std::string_view name, std::string_view tag, std::string_view initial);
  /// As the public `confirm_root_type`.
  void confirm_root_type(std::string_view name, const RootType& type);
  std::vector<std::string> root_names();
  const KeyStamps& key_stamps() const { return layouts_.key_stamps(); }
  /// Empty if there is no such root.
  std::string type_name_of(std::string_view root);
  enum class OwnedObjects : bool { kLeave, kFree };
  void remove_root(std::string_view name, OwnedObjects owned);
  /// It is given the container, or for a single object, the heap's objects.
  using FreeOwned = std::function<void(const ObjectSpace&)>;
  /// `free_owned` runs when the root or temporary with this ID is freed.
  void before_freeing(std::uint64_t id, FreeOwned free_owned);
  ObjectSpace make_temporary();
  /// Only a published heap has one. It is set before `start`.
  void set_lender(std::unique_ptr<TemporaryLender> lender) { lender_ = std::move(lender); }
  TemporaryLender* lender() const { return lender_.get(); }

  /// A migration builds a successor for a root, and then gives it the root's name.
  struct Migration {
    std::string_view name;
    std::uint64_t version = 0;
    RootType from;
    RootType to;
    /// `OpenHeap::losses()` before it began.
    std::uint64_t losses = 0;
  };
  /// The root's ID, if it needs a successor. A root that does not exist is made from `initial`.
  std::optional<std::uint64_t> start_migration(const Migration& migration,
                                               std::string_view initial);
  /// Runs a migration's conversion. Nothing lists what the old root points to, so if it may have
  /// plain pointers, `check_may_free` throws `UsageError` meanwhile.
  void convert(const Migration& migration, FunctionRef<void()> conversion);
  void check_may_free() const;
  /// The same before an object gives up an owning field, if any far pointer leads to one.
  void check_objects_may_disown() const;
  /// A container that is garbage until it has the name.
  Space& make_successor(const Migration& migration);
  /// Frees the old container or object. If it throws, that is still the root.
  void finish_migration(const Migration& migration, std::uint64_t old, std::uint64_t successor);
  /// Frees and closes a container that no root names. If it cannot, the next owner does.
  void free_container(Space& space) noexcept;

 private:
  /// Calls on one root's name take turns. Those on others do not wait for them.
  struct NameLock {
    std::shared_ptr<Mutex> mutex;
    std::unique_lock<Mutex> held;
  };

  void see(protocol::ContainerId container, std::string_view key, std::string_view value) override {
    collector_.see(container, key, value);
  }
  bool may_guess(std::uint64_t id) override { return !collector_.may_free(id); }
  std::optional<std::optional<std::string>> recover(const Space& space,
                                                    std::string_view key) const override {
    return mirrors_.recover(space, key);
  }
  std::uint64_t first_unused_near(std::uint64_t position) const override {
    return object_ids_.first_unused_near(position);
  }
  protocol::PointerHeaps pointer_heaps() const override;
  std::uint64_t seed_at_making(std::uint64_t id) const override;

  NameLock lock_name(std::string_view name);
  /// Zero if nothing has been made in the heap. Throws if the format is too new.
  int read_format() const;
  void raise_format(int format);
  std::optional<Root> find_root(std::string_view name);
  /// These four need the name's lock.
  bool is_layout_in_doubt(std::string_view name, const Root& root, const RootType& type);
  void admit_root(std::string_view name, const Root& root, const RootType& type);
  std::uint64_t open_root(std::string_view name, const RootType& type, std::string_view initial);
  std::uint64_t make_root(std::string_view name, const RootType& type, std::string_view initial,
                          std::uint64_t version);
  void note_pointers_of(const RootType& type);
  /// For a root's container that is new.
  static void start_container(Space& space, const RootType& type);
  /// A root that is made again with the type that it had reached starts at that version, or the
  /// next start would convert it. Both need the name's lock.
  void remember_version(std::string_view name, const Root& root);
  std::uint64_t first_version(std::string_view name, const RootType& type);
  static std::string encode_root(std::uint64_t id, const RootType& type);
  /// `count` is a power of two, and the first ID is a multiple of it.
  std::uint64_t new_ids(std::uint64_t count);
  void reserve_ids(std::uint64_t spent_end);
  /// `unname` takes the name away from the container.
  void remove_container(std::string_view name, Space& space, FunctionRef<void()> unname);
  void mark_as_garbage(std::uint64_t container, std::string_view name);
  void unmark(std::uint64_t container);
  void free_leftovers();
  void recycle(Space& temporary);
  void disown_temporary(Space& temporary);
  void empty_temporary(Space& temporary);
  std::vector<std::shared_ptr<Space>> live_owning_temporaries();
  /// Null unless the container or object has owning fields and has been opened.
  FreeOwned owned_freer(std::uint64_t id);
  void free_owned(std::uint64_t id, Space& space);
  /// The same, but it throws only `Unavailable`, or once the catalog has stopped.
  void free_owned_or_leak(std::uint64_t id, Space& space);
  /// Leaves the objects in the pool, and has the next flush say so.
  void leak_owned(std::uint64_t id, std::string_view cause);
  void forget_owned(std::uint64_t id);
  void empty_container(Space& space);

  // In catalog_losses.cpp.
  void read_inherited_losses();
  std::exception_ptr loss_if_absent(const Space& space, std::string_view key) const override;
  /// Those that the export's heap had inherited, and then its own.
  InheritedLosses imported_losses() const;
  void adopt_losses(const InheritedLosses& losses);

  // In catalog_pointer_ids.cpp.
  void read_pointer_ids();
  /// For a heap that was never imported, and so has no record but the spare copies.
  void copy_pointer_ids();
  /// Before IDs are taken. It needs `ids_mutex_`.
  void save_pointer_ids();

  // In catalog_mirrors.cpp.
  /// Needs the name's lock. Whoever may write to a root's container must have it from here.
  ObjectSpace open_container(std::string_view name, const Root& root);
  std::map<std::string, Root> list_roots();
  void list_mirrors_as_garbage();
  void mirror_everything();
  /// For a new root. Throws `PoolFull`.
  Mirrors::Payment pay_for_root_mirrors(std::string_view name, const RootType& type);

  OpenHeap& heap_;
  /// These three are fixed once the heap has opened.
  InheritedLosses inherited_losses_;
  PointerIds pointer_ids_;
  std::optional<std::string> loss_of_pointer_ids_;
  bool are_pointer_ids_saved_ = true;  // `ids_mutex_` guards it.
  Space& objects_;
  const ObjectSpace settings_;
  const ObjectSpace roots_;
  const ObjectSpace garbage_;
  Mirrors mirrors_;
  const RootLayouts layouts_;

  std::unique_ptr<TemporaryLender> lender_;
  NameLocks name_locks_;
  struct Reached {
    RootType type;
    RootLayouts::Record layouts;
  };
  /// Of the migrated roots that this owner has removed. `mutex_` guards it.
  std::map<std::string, Reached, std::less<>> removed_versions_;
  Mutex ids_mutex_;
  Mutex format_mutex_;
  std::atomic<int> format_{0};  // It changes under `format_mutex_`.
  bool format_is_lost_ = false;
  std::atomic<std::uint64_t> next_id_{0};
  std::atomic<std::uint64_t> ids_end_{0};
  std::uint64_t ids_taken_ = 0;  // `ids_mutex_` guards it.
  std::atomic<std::uint64_t> first_own_id_{UINT64_MAX};
  ObjectIds object_ids_{objects_.seed(), heap_.shard_count()};
  OwningStores owning_stores_;

  std::mutex mutex_;
  std::map<std::uint64_t, FreeOwned> owned_freers_;
  std::atomic<EndNames> end_names_{nullptr};
  std::atomic<int> conversions_of_pointers_{0};
  std::atomic<int> conversions_of_pointers_to_owners_{0};
  std::atomic<int> chores_{0};
  std::atomic<bool> stopped_{false};
  std::atomic<bool> is_finishing_{false};
  HeapGroups groups_{heap_};
  Recycler recycler_{[this](std::function<void()> work) { spawn_chore(std::move(work)); },
                     [this](Space& temporary) { disown_temporary(temporary); },
                     [this](Space& temporary) { empty_temporary(temporary); }};
  PendingFrees pending_frees_{*this};
  HintRoom hint_room_;
  UnfinishedClears unfinished_clears_{heap_};
  Collector collector_;
};

inline Catalog& OpenHeap::catalog() const { return static_cast<Catalog&>(hooks()); }

}  // namespace farheap::runtime
