#include "server/disk/loader.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>

#include "server/disk/blocking.hpp"

namespace farheap::server {
namespace {

constexpr std::size_t kLogWindowBytes = std::size_t{16} << 20;
constexpr std::size_t kCheckpointWindowBytes = std::size_t{2} << 20;  // Each worker has its own.
constexpr std::uint64_t kMostEarlyTombstoneBytes = std::uint64_t{16} << 20;

}  // namespace

Log::Contents Loader::load() {
  list_files();
  try {
    if (!contents_.segments.empty()) read_log();
  } catch (const Unreadable& error) {
    // Nobody knows which copies and numbers those blocks hold, so the log cannot go on after them.
    throw Unreadable(std::string(error.what()) +
                     ". Nothing was changed: start again once it can be read. If it never can, "
                     "replace it with a copy made by `dd bs=4096 conv=noerror,sync iflag=direct`");
  }
  if (contents_.marked > contents_.last) note_gap_before(contents_.marked + 1);
  add_checkpoints(SIZE_MAX);
  do_work();
  // A segment with nothing in it would have the next one's name.
  if (!contents_.segments.empty() && contents_.segments.back().first > contents_.last) {
    contents_.segments.pop_back();
  }
  for (auto next = copies_.begin(); next != copies_.end();) {
    const auto& [name, copy] = *next;
    if (!heaps_.contains(name.heap)) may_lack_records_ = true;
    // One that an earlier start left unloaded has missed the records since.
    const bool is_whole = copy.loader && !copy.is_doubted &&
                          copy.loader->shown_through() <= contents_.last &&
                          copy.loader->adopted().record_epoch <= heaps_.at(name.heap).second.epoch;
    if (is_whole) (copy.is_unloaded ? contents_.unloaded : contents_.copies)[name] = copy.logged;
    next = is_whole && !copy.is_unloaded ? std::next(next) : drop(next);
  }
  if (may_lack_records_) contents_.state[{Log::Kind::kNotice, 0}] = protocol::encode(true);
  tidy_files();
  return std::move(contents_);
}

void Loader::hand_over(Log& log) {
  for (const auto& [id, loaded] : heaps_) loaded.first->log_to(log);
  for (const auto& [name, copy] : copies_) {
    if (copy.loader) copy.loader->resume_logging();
  }
  Lane& lane = holdings_.store().lane(0);
  lane.enter();
  for (const auto& [id, loaded] : heaps_) holdings_.add_restored(lane, loaded.first, loaded.second);
  lane.leave();
}

void Loader::list_files() {
  files_ = disk_.list();
  for (const auto& [file, bytes] : files_) {
    if (const auto first = disk_format::parse_segment_file(file)) {
      contents_.segments.push_back({*first, bytes});
    } else if (const auto through = disk_format::parse_mark_file(file)) {
      contents_.marked = *through;
    } else if (const auto name = disk_format::CheckpointName::parse(file)) {
      // Of two for one copy, the newer comes last.
      Copy& copy = copies_[name->copy];
      copy.logged = {.last = name->last, .checkpoint = {name->last, bytes}};
      copy.awaits_checkpoint = true;
    }
  }
  for (const auto& [name, copy] : copies_) checkpoints_[copy.logged.last] = name;
  // Every other file was synced before it could count.
  if (contents_.segments.empty()) return;
  Blocking blocking(disk_);
  disk_.sync(disk_format::segment_file(contents_.segments.back().first), blocking.done());
  blocking.finish();
}

void Loader::read_log() {
  std::vector<EntryReader::File> files;
  files.reserve(contents_.segments.size());
  for (const auto& [first, bytes] : contents_.segments)
    files.push_back({disk_format::segment_file(first), bytes, first, contents_.marked});
  EntryReader reader(disk_, salt_, std::move(files), kLogWindowBytes);
  for (auto entries = reader.next(); !entries.empty(); entries = reader.next()) {
    for (const disk_format::Entry& entry : entries) take_entry(entry);
    const auto loading = std::ranges::count_if(
        work_, [this](const auto& name) { return copies_.at(name).awaits_checkpoint; });
    const std::size_t workers = holdings_.worker_count();
    if (has_room_to_read_ahead()) add_checkpoints((workers - (loading % workers)) % workers);
    do_work();
  }
  note_gap_before(reader.end());
}

void Loader::note_gap_before(Log::Position number) {
  const Log::Position start = contents_.segments.empty() ? 1 : contents_.segments.front().first;
  const Log::Position first = std::max(contents_.last + 1, start);
  contents_.last = number - 1;
  if (first >= number) return;
  spdlog::error("the log on the disk has lost its entries from {} to {}", first, number - 1);
  may_lack_records_ = true;
  gapless_since_ = number;
  for (auto& [name, copy] : copies_)
    copy.is_doubted = copy.is_doubted || copy.logged.last < number - 1;
}

void Loader::take_entry(const disk_format::Entry& entry) {
  note_gap_before(entry.number);
  contents_.last = entry.number;
  if (entry.kind > Log::Kind::kCensus) return take_copys_entry(entry);
  if (entry.kind == Log::Kind::kCensus) return take_census(entry);
  if (entry.kind == Log::Kind::kRecord) take_record(entry);
  contents_.state[{entry.kind, entry.copy.heap}] = entry.body;
}

void Loader::take_record(const disk_format::Entry& entry) {
  auto record = protocol::decode<protocol::HeapRecord>(entry.body);
  if (!record) return;
  auto& [heap, last_record] = heaps_[record->heap];
  last_record = *record;
  if (record->removed) record->shards.clear();
  if (!heap || heap->shard_count() != record->shards.size()) {
    heap = std::make_shared<HeapCopy>(holdings_.store(), holdings_.ledger(), *record);
  }
}

void Loader::take_census(const disk_format::Entry& entry) {
  const auto census = protocol::decode<disk_format::Census>(entry.body);
  if (!census) return;
  // A segment starts with every record and then a census, so an earlier gap hides none.
  const auto has_whole_start = [&](const Log::Segment& segment) {
    return gapless_since_ <= segment.first && segment.first <= entry.number;
  };
  if (may_lack_records_ && std::ranges::any_of(contents_.segments, has_whole_start))
    may_lack_records_ = false;
  for (auto next = copies_.begin(); next != copies_.end();) {
    auto& [name, copy] = *next;
    const auto counted =
        std::ranges::lower_bound(*census, name, {}, &disk_format::CountedCopy::copy);
    const bool is_proved =
        copy.logged.last > entry.number ||
        (counted != census->end() && counted->copy == name && counted->last == copy.logged.last);
    copy.is_doubted = false;
    next = is_proved ? std::next(next) : drop(next);
  }
}

void Loader::take_copys_entry(const disk_format::Entry& entry) {
  auto found = copies_.find(entry.copy);
  const Log::Position last = found != copies_.end() ? found->second.logged.last : 0;
  if (entry.number <= last) return;
  if (last != 0 && (entry.previous != last || entry.kind == Log::Kind::kEnded)) drop(found);
  if ((entry.previous != last && entry.previous != 0) || entry.kind == Log::Kind::kEnded) return;
  if (entry.previous == 0) found = copies_.try_emplace(entry.copy).first;
  Copy& copy = found->second;
  if (!give_loader(entry.copy, copy)) {
    drop(found);
    return;
  }
  copy.logged.last = entry.number;
  if (copy.logged.needs_from == 0) copy.logged.needs_from = entry.number;
  copy.is_doubted = false;
  if (copy.is_unloaded) return;
  if (copy.entries.empty()) work_.insert(entry.copy);
  copy.entries.push_back(entry);
}

bool Loader::give_loader(const Log::CopyName& name, Copy& copy) {
  if (copy.loader) return true;
  const auto heap = heaps_.find(name.heap);
  if (heap == heaps_.end() || name.shard >= heap->second.first->shard_count()) return false;
  copy.loader.emplace(heap->second.first, name.shard, holdings_.self());
  checkpoints_.erase(copy.logged.checkpoint.last);
  return true;
}

void Loader::add_checkpoints(std::size_t count) {
  for (auto next = checkpoints_.begin(); next != checkpoints_.end() && count > 0; --count) {
    const Log::CopyName name = next++->second;
    if (give_loader(name, copies_.at(name))) work_.insert(name);
  }
}

bool Loader::has_room_to_read_ahead() const {
  std::uint64_t bytes = 0;
  for (const auto& [through, name] : ahead_of_log_) {
    if (const auto copy = copies_.find(name); copy != copies_.end())
      bytes += copy->second.logged.checkpoint.excess_bytes;
  }
  return bytes < kMostEarlyTombstoneBytes;
}

void Loader::do_work() {
  while (!ahead_of_log_.empty() && ahead_of_log_.begin()->first <= contents_.last) {
    const Log::CopyName name = ahead_of_log_.extract(ahead_of_log_.begin()).mapped();
    const auto copy = copies_.find(name);
    if (copy != copies_.end() && copy->second.loader && !copy->second.is_unloaded)
      work_.insert(name);
  }
  std::vector<Copies::iterator> work;
  for (const Log::CopyName& name : std::exchange(work_, {})) work.push_back(copies_.find(name));
  std::ranges::stable_partition(work, [](auto copy) { return copy->second.awaits_checkpoint; });
  std::atomic<std::size_t> next{0};
  const auto work_in = [&](Lane& lane) {
    lane.enter();
    for (std::size_t index = next++; index < work.size(); index = next++) {
      load_copy(lane, work[index]->first, work[index]->second);
    }
    lane.leave();
  };
  std::vector<std::future<void>> others;
  for (std::size_t lane = 1; lane < std::min(holdings_.worker_count(), work.size()); ++lane) {
    others.push_back(
        std::async(std::launch::async, work_in, std::ref(holdings_.store().lane(lane))));
  }
  work_in(holdings_.store().lane(0));
  for (std::future<void>& other : others) other.get();
  for (const auto copy : work) {
    if (copy->second.is_unloaded) {
      unloaded_files_.insert(
          disk_format::CheckpointName{copy->first, copy->second.logged.checkpoint.last}.file());
      erase_objects(copy->second);
    } else if (copy->second.is_damaged) {
      drop(copy);
    } else if (std::exchange(copy->second.is_newly_ahead, false)) {
      ahead_of_log_.emplace(copy->second.loader->shown_through(),
                            copy->first);  // NOLINT(bugprone-unchecked-optional-access)
    }
  }
  keep_within_memory();
}

// Each copy holds back a little that is not worth a walk, and those add up.
void Loader::keep_within_memory() {
  Store& store = holdings_.store();
  if (store.flash() == nullptr ||
      store.budget().held_bytes() <= store.flash()->options().memory_bytes)
    return;
  Lane& lane = store.lane(0);
  lane.enter();
  for (auto& [name, copy] : copies_) {
    if (copy.loader && !copy.is_unloaded) copy.loader->spill_rest(lane);
  }
  lane.leave();
}

void Loader::load_copy(Lane& lane, const Log::CopyName& name, Copy& copy) {
  CopyLoader& loader = copy.loader.value();  // NOLINT(bugprone-unchecked-optional-access)
  if (std::exchange(copy.awaits_checkpoint, false)) {
    Log::Checkpoint& checkpoint = copy.logged.checkpoint;
    const std::string file = disk_format::CheckpointName{name, checkpoint.last}.file();
    EntryReader reader(disk_, salt_, {EntryReader::File{file, checkpoint.bytes}},
                       kCheckpointWindowBytes);
    try {
      copy.is_unloaded = !loader.load_checkpoint(lane, reader, checkpoint.last);
      if (copy.is_unloaded) spdlog::error("the checkpoint {} is damaged", file);
    } catch (const Unreadable& error) {
      copy.is_unloaded = true;
      spdlog::error("{}", error.what());
    }
    if (copy.is_unloaded) return;
    checkpoint = Log::Checkpoint::of(checkpoint.last, checkpoint.bytes, loader.copy().bytes());
    copy.is_newly_ahead = loader.shown_through() > contents_.last;
  }
  copy.is_damaged = copy.is_damaged || !loader.replay(lane, std::exchange(copy.entries, {}));
  if (!copy.is_damaged && loader.shown_through() <= contents_.last) loader.forget_tombstones(lane);
}

void Loader::erase_objects(const Copy& copy) {
  if (!copy.loader) return;
  Lane& lane = holdings_.store().lane(0);
  lane.enter();
  copy.loader->copy().erase(lane);
  for (lane.quiesce(); lane.tidy();) lane.quiesce();
  lane.leave();
}

Loader::Copies::iterator Loader::drop(Copies::iterator copy) {
  erase_objects(copy->second);
  checkpoints_.erase(copy->second.logged.checkpoint.last);
  work_.erase(copy->first);
  return copies_.erase(copy);
}

void Loader::tidy_files() {
  for (const Log::Segment& segment : contents_.segments)
    files_.erase(disk_format::segment_file(segment.first));
  for (const auto* copies : {&contents_.copies, &contents_.unloaded}) {
    for (const auto& [name, copy] : *copies)
      files_.erase(disk_format::CheckpointName{name, copy.checkpoint.last}.file());
  }
  Blocking blocking(disk_);
  if (const std::string mark = disk_format::mark_file(contents_.marked); files_.erase(mark) == 0) {
    disk_.append(mark, {}, blocking.done());
    disk_.sync(mark, blocking.done());
  }
  for (const auto& [file, bytes] : files_) {
    if (unloaded_files_.contains(file)) {
      disk_.rename(file, file + disk_format::kDamagedSuffix, blocking.done());
    } else if (disk_format::parse_segment_file(file) || disk_format::parse_mark_file(file) ||
               disk_format::CheckpointName::parse(
                   file.substr(0, file.rfind(disk_format::kUnfinishedSuffix)))) {
      disk_.remove(file, blocking.done());
    }
  }
  blocking.finish();
}

}  // namespace farheap::server
