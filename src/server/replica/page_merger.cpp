#include "server/replica/page_merger.hpp"

#include <algorithm>
#include <set>
#include <vector>

#include "base/check.hpp"
#include "protocol/corrupt_key.hpp"
#include "protocol/returned_copy.hpp"

namespace farheap::server {

using protocol::DataStatus;

namespace {

/// Whether the twin holds every write that was saved before that epoch, alone or with `helper`.
bool is_whole_before(const protocol::Shard& shard, const Twin& twin, protocol::Epoch epoch) {
  const protocol::Member* member = shard.find_member(twin.server);
  if (member != nullptr && member->complete()) return twin.complete;
  return !may_be_uneven(shard) && !shard.is_set_aside(twin.server) &&
         shard.reach(epoch, [&](protocol::ServerId id) { return id == twin.server; }) == 0;
}

/// For a holder that lacks a write, which was therefore saved in none of its spans.
void add_spans_of(protocol::ServerId holder, const protocol::Shard& shard, EpochSpans& spans) {
  if (may_be_uneven(shard) || shard.is_set_aside(holder)) return;
  for (const protocol::OustedCopy& copy : shard.ousted) {
    if (copy.server == holder) spans.emplace(copy.since, copy.until);
  }
}

/// The copy that a page goes into.
ShardCopy& copy_for(const PageDecoder& page, HeapCopy& heap, protocol::ShardIndex shard) {
  FARHEAP_CHECK(page.asked().from.heap == heap.id() && page.asked().from.shard == shard);
  return heap.shard(shard);
}

/// A key that the sender has only just restored may be anywhere in its cell.
bool was_asked_for(const AskedPage& asked, const HashRange& shard, protocol::ContainerId container,
                   std::uint64_t hash) {
  return asked.covers(container, {hash, hash}) ||
         asked.covers(container, shard.cell(shard.cell_of(hash)));
}

protocol::Epoch first_epoch_outside(const EpochSpans& spans) {
  protocol::Epoch first = 0;
  for (const auto& [since, until] : spans) {
    if (since <= first) first = std::max(first, until);
  }
  return first;
}

}  // namespace

ConnectionId dial_source(Outputs& outputs, protocol::ServerId source, const std::string& address) {
  const ConnectionId connection = outputs.dial(source, address);
  outputs.send(connection,
               protocol::encode(protocol::DataRequest{0, protocol::Hello{.server = source}}));
  return connection;
}

PageMerger::PageMerger(Holdings& holdings, std::size_t worker, Outputs& outputs,
                       UpkeepQueue& upkeep)
    : ledger_(holdings.ledger()),
      counts_(holdings.counts(worker)),
      lane_(holdings.store().lane(worker)),
      outputs_(outputs),
      upkeep_(upkeep),
      run_(lane_, holdings.store().budget(), outputs) {}

DataStatus PageMerger::merge_within(Room room, const std::shared_ptr<HeapCopy>& heap,
                                    protocol::ShardIndex shard, std::uint64_t generation,
                                    PageDecoder& page, Shortfall* shortfall, OnDamage on_damage) {
  ShardCopy& copy = copy_for(page, *heap, shard);
  // Once for the page, whose own first object may make a backlog.
  room.for_any = !copy.is_backlogged();
  protocol::Version without_undo;
  std::vector<Damage> corrupt;
  // Even an empty page carries the watermark.
  for (bool more = true; more; more = page.has_objects()) {
    std::optional<ContainerWrite> stray;
    while (page.has_objects() && !run_.full() && !stray) {
      protocol::StoredObject object;
      bool valid = page.next(object);
      if (const auto cell = protocol::take_stray_mark(object.version)) {
        stray = write_of(object);
        stray->write.hash = copy.range().cell(*cell).first;
        valid = valid && *cell <= copy.range().cell_of(copy.range().last) &&
                is_within_limits(stray->write);
        corrupt.push_back({object.container, copy.range().cell(*cell), object.version});
      } else if (object.version == protocol::Version{}) {
        without_undo = {};
      } else {
        valid = valid && run_.add(*heap, shard, write_of(object));
        if (object.version > page.saved()) without_undo = std::max(without_undo, object.version);
        if (valid && !is_sound(run_.last())) {
          corrupt.push_back({object.container,
                             {run_.last().hash, run_.last().hash},
                             object.version,
                             object.checksum == kUnreadChecksum});
        } else if (valid) {
          valid = was_asked_for(page.asked(), copy.range(), object.container, run_.last().hash);
        }
      }
      if (!valid) {
        run_.clear();
        return DataStatus::kBadRequest;
      }
      if (on_damage == OnDamage::kLeaveOut && !corrupt.empty()) {
        if (stray || !copy.has_as_new({object.container, run_.last()})) {
          run_.clear();
          return DataStatus::kNotServed;
        }
        run_.drop_last();
        corrupt.clear();
      }
    }
    outputs_.serve_reads();
    DataStatus status = apply_run(heap, shard, generation, page.saved(), room);
    if (status == DataStatus::kOk && stray) {
      status = book(heap, shard, copy.fill_stray(lane_, generation, *stray, run_.room(room)));
    }
    if (status != DataStatus::kOk) return status;
    lane_.quiesce();
    outputs_.serve_reads();
  }
  if (without_undo == protocol::Version{}) take_back(heap, shard, generation, corrupt);
  if (shortfall == nullptr) return DataStatus::kOk;
  shortfall->without_undo = without_undo;
  for (const Damage& each : corrupt) {
    if (copy.holds_corrupt(each)) shortfall->damage.push_back(each);
  }
  return DataStatus::kOk;
}

// Only an owner can shorten that tail, and none can open the heap until this copy has it.
DataStatus PageMerger::merge_twins_tail(const std::shared_ptr<HeapCopy>& heap,
                                        protocol::ShardIndex shard, std::uint64_t generation,
                                        PageDecoder& page) {
  Room room = allowed();
  if (!ledger_.has_room_to_keep()) {
    room.undo_bytes = 0;
    room.is_seen_by_all = true;
  }
  return merge_within(room, heap, shard, generation, page, nullptr);
}

DataStatus PageMerger::merge_saved_tombstones(const Fill& fill, PageDecoder& page) {
  Room room{.for_any = !copy_for(page, *fill.heap, fill.shard).is_backlogged()};
  DataStatus status = DataStatus::kOk;
  while (status == DataStatus::kOk && page.has_objects()) {
    protocol::StoredObject object;
    if (!page.next(object)) return DataStatus::kBadRequest;
    if (!object.erased || protocol::take_stray_mark(object.version) ||
        object.version == protocol::Version{} || object.version > page.saved())
      continue;
    if (!run_.add(*fill.heap, fill.shard, write_of(object))) return DataStatus::kBadRequest;
    if (is_sound(run_.last()))
      status = apply_run(fill.heap, fill.shard, fill.generation, page.saved(), room);
    run_.clear();
    lane_.quiesce();
    outputs_.serve_reads();
  }
  return status;
}

DataStatus PageMerger::merge_kept(const Fill& fill, PageDecoder& page, bool& has_all) {
  ShardCopy& copy = copy_for(page, *fill.heap, fill.shard);
  // Even an empty page carries the watermark.
  DataStatus status = copy.fill(lane_, fill.generation, page.saved(), {}, {}).status;
  while (status == DataStatus::kOk && page.has_objects()) {
    protocol::StoredObject object;
    if (!page.next(object)) return DataStatus::kBadRequest;
    has_all = object.version == protocol::Version{};
    if (has_all) continue;
    if (!run_.add(*fill.heap, fill.shard, write_of(object))) return DataStatus::kBadRequest;
    const ContainerWrite& older = run_.prepare().front();
    status = copy.fill_kept(lane_, fill.generation, older, run_.room(allowed())).status;
    run_.clear();
    lane_.quiesce();
  }
  return status;
}

void PageMerger::end_page(const Fill& fill, protocol::Version saved) {
  fill.heap->shard(fill.shard).end_page(fill.generation, saved);
  upkeep_.offer(fill.heap, fill.shard);
}

void PageMerger::take_back(const std::shared_ptr<HeapCopy>& heap, protocol::ShardIndex shard,
                           std::uint64_t generation, std::span<const Damage> corrupt) {
  for (const Damage& each : corrupt) {
    book(heap, shard, heap->shard(shard).take_back_corrupt(lane_, generation, each));
  }
}

DataStatus PageMerger::merge_held(const Fill& fill, PageDecoder& page) {
  ShardCopy& copy = copy_for(page, *fill.heap, fill.shard);
  DataStatus status = DataStatus::kOk;
  while (status == DataStatus::kOk && page.has_objects()) {
    protocol::StoredObject object;
    if (!page.next(object) || !run_.add(*fill.heap, fill.shard, write_of(object)))
      return DataStatus::kBadRequest;
    const ContainerWrite& held = run_.prepare().front();
    status = run_.room().for_any ? copy.fill_held(fill.generation, held) : DataStatus::kNoSpace;
    run_.clear();
  }
  return status;
}

// Any copy's sound object of that version is the same write. A complete member that has none, and
// nothing corrupt there, has the saved state of those hashes.
DataStatus PageMerger::mend(Fill& fill, PageDecoder page, std::optional<std::uint64_t>& next_hash) {
  const Damage& damage = fill.damage.front();
  ShardCopy& copy = copy_for(page, *fill.heap, fill.shard);
  PageDecoder whole = page;
  const bool is_whole_answer = !fill.twin_next_hash && !fill.twins.back().is_unchecked;
  bool is_all_sound = true;
  std::optional<protocol::StoredObject> newest;
  bool has_sound_successor = false;
  std::set<protocol::Version> versions;
  // An unsaved write or drop may yet be taken back, so the page must show what it has replaced.
  bool lacks_replaced = false;
  bool has_drop = false;
  while (page.has_objects()) {
    protocol::StoredObject object;
    if (!page.next(object)) return DataStatus::kBadRequest;
    if (object.version == protocol::Version{}) {
      lacks_replaced = false;
      continue;
    }
    versions.insert(object.version);
    lacks_replaced = lacks_replaced || object.version > page.saved();
    has_drop = has_drop || object.container != damage.container;
    const bool sound = run_.add(*fill.heap, fill.shard, write_of(object)) && is_sound(run_.last());
    is_all_sound = is_all_sound && sound;
    if (!newest || object.version > newest->version) {
      newest = object;
      has_sound_successor = sound && object.version > damage.version;
    }
    DataStatus status = DataStatus::kOk;
    if (sound && object.version == damage.version) {
      const ContainerWrite& write = run_.prepare().front();
      status = run_.room().for_any
                   ? book(fill.heap, fill.shard,
                          copy.replace_corrupt(lane_, fill.generation, damage, write))
                   : DataStatus::kNoSpace;
    }
    run_.clear();
    if (status != DataStatus::kOk) return status;
  }
  protocol::ContainerId next_container = 0;
  if (!page.finish(next_hash, next_container)) return DataStatus::kBadRequest;
  if (next_hash > damage.hashes.last) next_hash.reset();
  using protocol::PullStretch;
  const std::uint64_t marks =
      std::max(next_container, PullStretch::kEpochMark) - PullStretch::kEpochMark;
  constexpr std::uint64_t kCannotPass = protocol::PullUnchecked::kCannotPass;
  if (fill.twins.back().is_unchecked && (marks & kCannotPass) == 0) fill.awaits_check = true;
  if (is_whole_answer && !next_hash && (marks & PullStretch::kOnlyPulled) != 0 && newest &&
      newest->version == damage.version) {
    const auto record = fill.heap->record();
    if (!record->removed && record->shards[fill.shard].epoch == fill.asked_in)
      add_spans_of(fill.twins.back().server, record->shards[fill.shard], fill.unsaved_in);
  }
  // The owner has sent that write to this member too, so it may as well arrive now.
  const bool is_superseded = fill.only_mends && fill.twins.back().complete && has_sound_successor;
  if (!is_whole_answer || next_hash || !(is_all_sound || is_superseded)) return DataStatus::kOk;
  if (fill.twins.back().complete && is_all_sound && !lacks_replaced && !has_drop &&
      damage.version <= page.saved()) {
    book(fill.heap, fill.shard, copy.remove_stray(lane_, fill.generation, damage, versions));
  }
  upkeep_.offer(fill.heap, fill.shard);
  if (fill.only_mends || !fill.twins.back().complete) {
    if (page.saved() < damage.version)
      fill.unsaved_in.emplace(0, marks & ~(PullStretch::kOnlyPulled | kCannotPass));
    return give_up_if_unsaved(fill, newest);
  }
  book(fill.heap, fill.shard, copy.remove_corrupt(lane_, fill.generation, damage));
  Shortfall shortfall;
  const DataStatus status = merge(fill.heap, fill.shard, fill.generation, whole, &shortfall);
  copy.note_pulled_without_undo(shortfall.without_undo);
  return status;
}

// A member that has taken no write since some epoch knows that nothing has been saved since, and
// that nothing will be unless it is sent here again. So a write that a twin lacks, which was whole
// then, is unsaved.
DataStatus PageMerger::give_up_if_unsaved(Fill& fill,
                                          const std::optional<protocol::StoredObject>& theirs) {
  ShardCopy& copy = fill.heap->shard(fill.shard);
  const Damage& damage = fill.damage.front();
  const protocol::Epoch idle_epoch = copy.unwritten_since();
  const auto record = fill.heap->record();
  if (idle_epoch == 0 || record->removed || !copy.holds_corrupt(damage)) return DataStatus::kOk;
  const protocol::Shard& shard = record->shards[fill.shard];
  if (shard.epoch != fill.asked_in) return DataStatus::kStale;
  if (!is_whole_before(shard, fill.twins.back(), idle_epoch)) {
    if (!theirs || theirs->version < damage.version)
      add_spans_of(fill.twins.back().server, shard, fill.unsaved_in);
    take_back_if_unsaved(fill);
    return DataStatus::kOk;
  }
  const bool is_drop = theirs && theirs->container != damage.container;
  if (is_drop && !fill.twins.back().complete) return DataStatus::kOk;
  if (theirs && !run_.add(*fill.heap, fill.shard, write_of(*theirs)))
    return DataStatus::kBadRequest;
  const std::span<const ContainerWrite> writes = run_.prepare();
  const DataStatus status =
      run_.room().for_any ? book(fill.heap, fill.shard,
                                 copy.give_up_corrupt(lane_, fill.generation, damage, idle_epoch,
                                                      writes.empty() ? nullptr : writes.data()))
                          : DataStatus::kNoSpace;
  run_.clear();
  return status;
}

void PageMerger::take_back_if_unsaved(Fill& fill) {
  ShardCopy& copy = fill.heap->shard(fill.shard);
  const Damage& damage = fill.damage.front();
  const protocol::Epoch idle_epoch = copy.unwritten_since();
  const auto record = fill.heap->record();
  if (idle_epoch == 0 || record->removed || damage.version <= fill.without_undo) return;
  const protocol::Shard& shard = record->shards[fill.shard];
  fill.unsaved_in.emplace(0, copy.progress().word_in);
  if (copy.has_only_pulled(damage.version))
    add_spans_of(fill.member.server, shard, fill.unsaved_in);
  if (may_be_uneven(shard) || first_epoch_outside(fill.unsaved_in) < idle_epoch) return;
  book(fill.heap, fill.shard, copy.take_back_unsaved(lane_, fill.generation, damage, idle_epoch));
}

// A newer write that is not saved may yet be taken back, so what it replaced counts instead.
DataStatus PageMerger::level_write(const Fill& fill, PageDecoder& page) {
  const Damage& own = fill.damage.front();
  const protocol::Version newest_counted = std::max(own.version, page.saved());
  bool is_clear = fill.twins.back().complete;
  bool lacks_replaced = false;
  while (is_clear && page.has_objects()) {
    protocol::StoredObject object;
    is_clear = page.next(object) && !protocol::take_stray_mark(object.version);
    if (!is_clear) break;
    if (object.version == protocol::Version{}) {
      lacks_replaced = false;
    } else if (object.container != own.container) {
      is_clear = false;  // An unsaved drop hides what it has erased.
    } else if (object.version > newest_counted) {
      lacks_replaced = true;
    } else {
      is_clear = !run_.full() && run_.add(*fill.heap, fill.shard, write_of(object)) &&
                 (object.version >= own.version || is_sound(run_.last()));
    }
  }
  std::optional<std::uint64_t> next_hash;
  protocol::ContainerId marks = 0;
  DataStatus status = DataStatus::kNotServed;
  if (is_clear && !lacks_replaced && page.finish(next_hash, marks) &&
      !(next_hash && *next_hash <= own.hashes.last)) {
    const std::span<const ContainerWrite> theirs = run_.prepare();
    ShardCopy& copy = copy_for(page, *fill.heap, fill.shard);
    if (run_.room().for_any)
      status = book(fill.heap, fill.shard, copy.give_up_write(lane_, fill.generation, own, theirs));
  }
  run_.clear();
  return status;
}

Room PageMerger::allowed() const {
  const Ledger::Strain strain = ledger_.strain();
  return {.growth_bytes = strain.growth_bytes, .undo_bytes = strain.undo_bytes};
}

DataStatus PageMerger::apply_run(const std::shared_ptr<HeapCopy>& heap, protocol::ShardIndex shard,
                                 std::uint64_t generation, protocol::Version saved, Room& allowed) {
  const std::span<const ContainerWrite> writes = run_.prepare_sorted();
  const Applied applied =
      heap->shard(shard).fill(lane_, generation, saved, writes, run_.room(allowed));
  if (applied.status == DataStatus::kOk) {
    std::uint64_t bytes = 0;
    for (const ContainerWrite& pulled : writes) bytes += pulled.write.footprint();
    counts_.repaired_bytes.add(bytes);
  }
  run_.clear();
  allowed.undo_bytes -= applied.kept_bytes;
  return book(heap, shard, applied);
}

void PageMerger::raise_watermark(const std::shared_ptr<HeapCopy>& heap, protocol::ShardIndex shard,
                                 std::uint64_t generation, protocol::Version saved) {
  book(heap, shard, heap->shard(shard).fill(lane_, generation, saved, {}, {}));
  upkeep_.offer(heap, shard);
}

bool PageMerger::replace_corrupt(const std::shared_ptr<HeapCopy>& heap, protocol::ShardIndex shard,
                                 const ContainerWrite& sound) {
  ShardCopy& copy = heap->shard(shard);
  const Damage damage{sound.container, {sound.write.hash, sound.write.hash}, sound.write.version};
  if (!copy.holds_corrupt(damage) || !run_.add(*heap, shard, sound)) return false;
  const ContainerWrite& write = run_.prepare().front();
  if (run_.room().for_any)
    book(heap, shard, copy.replace_corrupt(lane_, copy.progress().generation, damage, write));
  run_.clear();
  return !copy.holds_corrupt(damage);
}

DataStatus PageMerger::book(const std::shared_ptr<HeapCopy>& heap, protocol::ShardIndex shard,
                            const Applied& applied) {
  heap->book_change(applied.growth_bytes);
  if (applied.status == DataStatus::kBehind) upkeep_.offer(heap, shard);
  return applied.status;
}

}  // namespace farheap::server
