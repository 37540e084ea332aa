#include "runtime/catalog/catalog.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <chrono>
#include <iterator>
#include <utility>

#include "base/pause_point.hpp"
#include "farheap/codec.hpp"
#include "farheap/detail/whole_call.hpp"
#include "farheap/errors.hpp"
#include "runtime/catalog/id_blocks.hpp"
#include "runtime/catalog/lost_keys.hpp"
#include "runtime/catalog/unpaid_records.hpp"
#include "runtime/formats/object_keys.hpp"
#include "runtime/interface/caller.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::runtime {
namespace {

constexpr protocol::ContainerId kGarbage = 3;

constexpr int kUsualFormat = 2;
/// It may have been imported, or hold a journal of groups, which an open must finish.
constexpr int kGroupFormat = 3;
/// A heap that has inherited no loss goes no further.
constexpr int kLatestWholeFormat = 7;
constexpr int kLatestFormat = InheritedLosses::kLaterHeapFormat;

using Number = Stored<std::uint64_t>;

std::string bytes_of(std::uint64_t number) {
  return {reinterpret_cast<const char*>(&number), sizeof number};
}

int parse_format(std::string_view record, std::string_view whose) {
  for (int format = 1; format <= kLatestFormat; ++format) {
    if (record == std::to_string(format)) return format;
  }
  throw InvalidArgument(
      fmt::format("{} has format {}, and this library reads up to format {}; upgrade the library",
                  whose, record, kLatestFormat));
}

ObjectSpace borrowed(Space& space) { return ObjectSpace({std::shared_ptr<void>(), &space}); }

}  // namespace

Catalog::Catalog(OpenHeap& heap)
    : heap_(heap),
      pointer_ids_(heap.id()),
      objects_(heap.space(kObjectsContainer, "(objects)")),
      settings_(borrowed(heap.space(kSettingsContainer, ""))),
      roots_(borrowed(heap.space(kRootsContainer, ""))),
      garbage_(borrowed(heap.space(kGarbage, ""))),
      mirrors_(heap, unwrap(settings_)),
      layouts_(settings_, mirrors_),
      collector_(heap) {
  objects_.note_keys_are_ids();
  unwrap(roots_).set_mirrored(&Mirrors::kOfRoots);
}

void Catalog::start() {
  mirrors_.start();
  try {
    format_ = read_format();
    if (format_ == 0) return;
    // Format 2 only adds to format 1, but a library that does not know the additions must keep out.
    raise_format(kUsualFormat);
    if (format_ >= kGroupFormat) read_pointer_ids();
  } catch (const DataLost&) {
    format_is_lost_ = true;
    read_inherited_losses();
    read_pointer_ids();  // What is in the other shards can still be read.
    if (!heap_.is_published()) groups_.recover();
    return;
  }
  if (format_ == InheritedLosses::kHeapFormat || format_ == InheritedLosses::kLaterHeapFormat)
    read_inherited_losses();
  if (heap_.is_published()) return;
  if (format_ >= kGroupFormat) {
    groups_.recover();
    if (!are_pointer_ids_lost()) collector_.start_pass();
  }
  if (!mirrors_.are_complete() && !heap_.lost_shards().any()) {
    spawn_if_pool_saves([this] { mirror_everything(); });
  }
  spawn_chore([this] { outlast_outages([this] { free_leftovers(); }); });
}

// A record that is lost may come back, and must not then be lower than it was.
void Catalog::raise_format(int format) {
  if (format_ >= format) return;
  const auto lock = heap_.lock_in_line(format_mutex_);
  if (format_ >= format) return;
  if (format_is_lost_) format = kLatestWholeFormat;
  if (format_ == InheritedLosses::kHeapFormat) format = InheritedLosses::kLaterHeapFormat;
  if (format_ < kGroupFormat && format >= kGroupFormat) copy_pointer_ids();
  put_first_unpaid(unwrap(settings_), kFormatKey, std::to_string(format));
  format_ = format;
}

void Catalog::allow_format_3_records() { raise_format(kGroupFormat); }

void Catalog::allow_format_4_records() { raise_format(4); }

void Catalog::allow_format_5_records() { raise_format(5); }

void Catalog::allow_format_7_records() { raise_format(7); }

// A crash of the first owner may have saved its block of IDs, and not the format.
int Catalog::read_format() const {
  const ReadPin stored = mirrors_.read(unwrap(settings_), kFormatKey);
  if (!stored) return IdBlocks(settings_).any_taken() ? 1 : 0;
  return parse_format(stored.bytes(), fmt::format("heap \"{}\"", heap_.name()));
}

bool Catalog::is_read_on_adoption(protocol::ContainerId container) {
  return container < kFixedContainers && container != kObjectsContainer;
}

Catalog::Outline::Outline(protocol::HeapId heap) : pointer_id(heap) {
  for (protocol::ContainerId id = 0; id < kFixedContainers; ++id) {
    if (id != kGarbage && id != MirrorFormat::kContainer && id != kHotKeysContainer)
      lasting_containers.push_back(id);
  }
}

std::vector<protocol::ContainerId> Catalog::Outline::sources() {
  return {kSettingsContainer, kRootsContainer};
}

void Catalog::Outline::add(protocol::ContainerId container, std::string_view key,
                           std::string_view record) {
  if (container == kSettingsContainer && key == kFormatKey) parse_format(record, "the heap");
  if (container == kSettingsContainer && key == kPointerIdKey)
    pointer_id = PointerIds::decode(record).entries().front().heap;
  if (container != kRootsContainer) return;
  if (const Root root = decode_root(record); !root.type.is_object)
    lasting_containers.push_back(root.id);
}

std::vector<protocol::ContainerId> Catalog::lasting_containers() {
  std::vector<protocol::ContainerId> containers = Outline(heap_.id()).lasting_containers;
  std::ranges::copy(root_ids().containers, std::back_inserter(containers));
  return containers;
}

Catalog::RootIds Catalog::root_ids() {
  RootIds ids;
  for (const auto& [name, root] : list_roots()) {
    (root.type.is_object ? ids.objects : ids.containers).push_back(root.id);
  }
  return ids;
}

std::vector<std::string> Catalog::root_codecs_that_hide_pointers() {
  std::vector<std::string> types;
  for (const auto& [name, root] : list_roots()) {
    const NameLock lock = lock_name(name);  // The read may mend the record.
    std::ranges::copy(layouts_.codecs_that_hide_pointers(root.id, root.type),
                      std::back_inserter(types));
  }
  return types;
}

// The end is read first and written last, so it is never that of a later range than the ID's.
std::uint64_t Catalog::new_ids(std::uint64_t count) {
  while (true) {
    const std::uint64_t end = ids_end_;
    std::uint64_t id = next_id_;
    const std::uint64_t first = (id + count - 1) & ~(count - 1);
    if (first + count > end) {
      reserve_ids(end);
    } else if (next_id_.compare_exchange_weak(id, first + count)) {
      return first;
    }
  }
}

void Catalog::reserve_ids(std::uint64_t spent_end) {
  const auto lock = heap_.lock_in_line(ids_mutex_);
  if (ids_end_ != spent_end) return;
  collector_.record_program_codecs();
  save_pointer_ids();
  const auto [begin, end] =
      IdBlocks(settings_).take(ids_taken_, pointer_ids_.latest().first_number);
  const bool is_new_heap = begin == IdBlocks::kFirstId;
  if (is_new_heap) {
    raise_format(kUsualFormat);
    copy_pointer_ids();
    list_mirrors_as_garbage();
  }
  heap_.save_queued();
  if (is_new_heap) mirrors_.mark_complete();
  ids_taken_ += end - begin;
  first_own_id_ = std::min(first_own_id_.load(), begin);
  next_id_ = begin;
  ids_end_ = end;
}

ObjectId Catalog::new_object_id(std::string_view bytes, ObjectId near) {
  objects_.check_open();
  static_cast<void>(pointer_ids());  // The list must come to hold the object's heap ID.
  const std::uint32_t thread = Caller::current().thread_number();
  const auto take_run = [this] { return new_ids(IdRuns::kRunIds); };
  const ObjectIds::Object object{bytes.size(), pointer_ids_.contains(near.heap) ? near.number : 0,
                                 protocol::ValuePointers(bytes, pointer_heaps())};
  const auto next = [&] {
    const auto [id, following] = object_ids_.next(thread, object, take_run);
    objects_.expect_create(ObjectId{0, following}.key());
    return id;
  };
  while (true) {
    const ObjectId id{heap_.id(), first_sound_id(objects_, next)};
    // It may come to be shared.
    if (!heap_.lost_shards().any() || !should_avoid(objects_, count_key(id))) return id;
  }
}

protocol::PointerHeaps Catalog::pointer_heaps() const {
  protocol::PointerHeaps heaps;
  const std::span entries = pointer_ids_.entries();
  for (const PointerIds::Entry& entry : entries.last(std::min(entries.size(), heaps.ids.size())))
    heaps.ids[heaps.count++] = entry.heap;
  return heaps;
}

std::uint64_t Catalog::seed_at_making(std::uint64_t id) const {
  return protocol::container_seed(pointer_ids_.name(id).heap, kObjectsContainer);
}

ObjectId Catalog::make_object(std::string_view bytes, ObjectId near) {
  const ObjectId id = new_object_id(bytes, near);
  objects_.wait_for_outbox();
  WritePin pin = objects_.create(id.key(), bytes);
  objects_.save_first(pin);
  heap_.note_new_objects(id.number);
  return id;
}

void Catalog::note_pointers_of(const RootType& type) {
  const std::optional<PlainPointers> pointers = type.plain_pointers();
  if (!pointers || heap_.is_published()) return;
  heap_.hold_plain_pointers(pointers->are_in_objects);
  if (pointers->may_be_hidden) heap_.note_hidden_pointers();
}

std::string Catalog::encode_root(std::uint64_t id, const RootType& type) {
  return bytes_of(id).append(1, type.is_object ? 'o' : 'c').append(type.name);
}

Catalog::Root Catalog::decode_root(std::string_view record) {
  constexpr std::size_t kIdBytes = sizeof(std::uint64_t);
  return {Number::load(record.substr(0, kIdBytes)),
          {record.at(kIdBytes) == 'o', std::string(record.substr(kIdBytes + 1))}};
}

Catalog::NameLock Catalog::lock_name(std::string_view name) {
  const std::shared_ptr<Mutex> mutex = name_locks_.of(name);
  return {mutex, heap_.lock_in_line(*mutex)};
}

std::optional<Catalog::Root> Catalog::find_root(std::string_view name) {
  if (name.empty()) throw InvalidArgument("a root needs a name");
  const ReadPin pin = mirrors_.read(unwrap(roots_), name);
  if (!pin) return std::nullopt;
  return decode_root(pin.bytes());
}

std::uint64_t Catalog::open_root(std::string_view name, const RootType& type,
                                 std::string_view initial) {
  note_pointers_of(type);
  const std::optional<Root> root = find_root(name);
  if (!root && heap_.is_published())
    throw NotFound(fmt::format("published heap \"{}\" has no root \"{}\"", heap_.name(), name));
  if (!root) return make_root(name, type, initial, first_version(name, type));
  if (is_layout_in_doubt(name, *root, type)) {
    throw TypeMismatch(fmt::format(
        "root \"{}\" of heap \"{}\" was stored by an early release, which kept no full record of "
        "the fields of {}; if they are as they were then, call farheap::confirm_root_type once, "
        "and otherwise convert it with farheap::migrate_root",
        name, heap_.name(), type.spell()));
  }
  admit_root(name, *root, type);
  return root->id;
}

void Catalog::admit_root(std::string_view name, const Root& root, const RootType& type) {
  if (const auto difference = layouts_.admit(root.id, root.type, type)) {
    throw TypeMismatch(fmt::format(
        "root \"{}\" of heap \"{}\" has another type: {}; open it as it was stored, or convert it "
        "with farheap::migrate_root",
        name, heap_.name(), *difference));
  }
}

// An empty container has nothing to misread.
bool Catalog::is_layout_in_doubt(std::string_view name, const Root& root, const RootType& type) {
  if (type.layouts.empty() || layouts_.has_reader_admitted(root.id, type)) return false;
  const RootLayouts::Record record = layouts_.read(root.id);
  return record.is_too_vague_for(type) &&
         !record.find_difference(root.type, type, Renaming::kRefused) &&
         (root.type.is_object || !open_container(name, root).empty());
}

void Catalog::confirm_root_type(std::string_view name, const RootType& type) {
  const NameLock lock = lock_name(name);
  const std::optional<Root> root = find_root(name);
  if (!root) return;
  // The layout will say what today's codecs do, and not what those did which stored the values.
  if (!heap_.is_published() && layouts_.read(root->id).first.empty()) {
    collector_.record_codecs(root->type.types_with_codecs());
    heap_.save_queued();
  }
  admit_root(name, *root, type);
}

std::uint64_t Catalog::make_root(std::string_view name, const RootType& type,
                                 std::string_view initial, std::uint64_t version) {
  const detail::WholeCall whole;
  const Mirrors::Payment payment = pay_for_root_mirrors(name, type);
  const ObjectId id = type.is_object ? make_object(initial) : ObjectId{heap_.id(), new_id()};
  try {
    layouts_.write(id.number, version, type);
    // No crash may leave the name without its object or its layout.
    if (type.is_object || !type.layouts.empty()) heap_.save_queued();
    roots_.put_first(name, encode_root(id.number, type));
  } catch (const Error&) {
    if (type.is_object) borrowed(objects_).erase_last(id.key());
    layouts_.erase(id.number);
    throw;
  }
  if (!type.is_object) start_container(unwrap(heap_.open_space(id.number, name)), type);
  return id.number;
}

void Catalog::start_container(Space& space, const RootType& type) {
  space.set_mirrored(Mirrors::of_container(type.name));
  space.note_empty();
}

ObjectSpace Catalog::root_space(std::string_view name, std::string_view tag) {
  const RootType type = RootType::from_tag(tag, false);
  const NameLock lock = lock_name(name);
  return open_container(name, {open_root(name, type, {}), type});
}

ObjectId Catalog::root_object(std::string_view name, std::string_view tag,
                              std::string_view initial) {
  const NameLock lock = lock_name(name);
  return pointer_ids().name(open_root(name, RootType::from_tag(tag, true), initial));
}

std::vector<std::string> Catalog::root_names() {
  std::vector<std::string> names;
  for (const auto& [name, root] : list_roots()) names.push_back(name);
  return names;
}

std::string Catalog::type_name_of(std::string_view root) {
  const NameLock lock = lock_name(root);
  const std::optional<Root> found = find_root(root);
  return found ? found->type.name : "";
}

void Catalog::remove_root(std::string_view name, OwnedObjects owned) {
  const detail::WholeCall whole;
  NameLock lock = lock_name(name);
  const std::optional<Root> root = find_root(name);
  if (!root) throw NotFound(fmt::format("heap \"{}\" has no root \"{}\"", heap_.name(), name));
  if (owned == OwnedObjects::kFree && !owned_freer(root->id) && layouts_.has_owners(root->id)) {
    throw TypeMismatch(fmt::format(
        "root \"{}\" of heap \"{}\" owns objects that only its type, {}, can find; open "
        "it as that first, or leave them allocated with abandon_root()",
        name, heap_.name(), root->type.spell()));
  }
  remember_version(name, *root);
  if (!root->type.is_object) {
    return remove_container(name, unwrap(open_container(name, *root)), [&] {
      roots_.erase(name);
      if (owned == OwnedObjects::kLeave) forget_owned(root->id);
      lock.held.unlock();  // The name can be used again while this one is emptied.
    });
  }
  // With the name held, nothing can fail once the object has gone.
  WritePin named = roots_.write(name);
  if (owned == OwnedObjects::kFree) free_owned(root->id, objects_);
  borrowed(objects_).erase_last(bytes_of(root->id));
  named.erase();
  layouts_.erase(root->id);
}

// The root is marked as garbage, then unnamed, then emptied, so a crash leaves it whole or gone.
void Catalog::remove_container(std::string_view name, Space& space, FunctionRef<void()> unname) {
  Caller::current().check_may_flush();
  if (heap_.is_guarded_by_caller(space)) {
    throw UsageError(
        "a root cannot be removed while the caller holds a guard on one of its entries");
  }
  if (const auto attachment = space.attachment()) attachment->before_removal();
  put_first_unpaid(unwrap(garbage_), bytes_of(space.id()), name);  // Freeing works in a full pool.
  heap_.save_queued();  // A mark on a named root means nothing.
  pause_point("root.marked");
  unname();  // The last step that may fail.
  pause_point("root.unnamed");
  free_container(space);
}

void Catalog::mark_as_garbage(std::uint64_t container, std::string_view name) {
  garbage_.put_first(bytes_of(container), name);
}

void Catalog::unmark(std::uint64_t container) { garbage_.erase_last(bytes_of(container)); }

void Catalog::free_leftovers() {
  pause_point("leftovers.freeing");
  if (garbage_.count() == (mirrors_.are_complete() ? 1 : 0)) return;
  for (ObjectScan scan = garbage_.scan(); scan.next();) {
    const std::uint64_t id = Number::load(scan.key());
    if (id >= first_own_id_ || id == MirrorFormat::kContainer) continue;
    bool still_named = false;
    if (!scan.value().empty()) {
      const NameLock lock = lock_name(scan.value());
      const std::optional<Root> root = find_root(scan.value());
      still_named = root && root->id == id;
      if (still_named) garbage_.erase(scan.key());
    }
    // With a freer, this owner is removing it, and has yet to read what its values own.
    if (still_named || owned_freer(id)) continue;
    const ObjectSpace leftover = heap_.open_space(id, "");
    if (!scan.value().empty()) {
      heap_.save_queued();  // No mirror may still name it.
      unwrap(leftover).set_mirrored(&Mirrors::kOfAnyContainer);
    }
    unwrap(leftover).clear_for_good();
    if (!scan.value().empty()) layouts_.erase(id);
    unmark(id);
  }
  pause_point("leftovers.freed");
}

// An owner that only reads must be able to close in a pool that cannot save.
void Catalog::spawn_if_pool_saves(std::function<void()> chore) {
  static constexpr Duration kTimeToConnect = std::chrono::seconds(3);
  if (heap_.is_published()) return;
  spawn_chore([this, chore = std::move(chore)] {
    const LostShards& shards = heap_.lost_shards();
    const Instant connected_by = Clock::now() + kTimeToConnect;
    wait_until([&] {
      return shards.can_others_save() || stopped_ ||
             (is_finishing_ && Clock::now() >= connected_by);
    });
    if (shards.can_others_save()) chore();
  });
}

void Catalog::spawn_chore(std::function<void()> chore) {
  ++chores_;
  if (stopped_) {
    --chores_;
    return;
  }
  heap_.spawn([this, chore = std::move(chore)] {
    try {
      chore();
    } catch (...) {  // NOLINT(bugprone-empty-catch)
      // What it has left only takes up space, and the next owner frees what is marked as garbage.
    }
    --chores_;
  });
}

}  // namespace farheap::runtime
