#include "server/disk/archive.hpp"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <array>
#include <exception>
#include <vector>

#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "server/disk/blocking.hpp"
#include "server/disk/loader.hpp"
#include "server/disk/stored_allowance.hpp"

namespace farheap::server {
namespace {

struct alignas(kDiskBlockBytes) IdentityFile : std::array<char, 2 * kDiskBlockBytes> {};

disk_format::Identity read_identity(Disk& disk) {
  if (!disk.list().contains(disk_format::kIdentityFile)) {
    throw InvalidArgument(
        "data_dir is not initialised: check that its disk is mounted, or for a new server run "
        "`farheap server --init` with the same data_dir");
  }
  IdentityFile file{};
  std::exception_ptr unread;
  // Either block will do.
  for (std::size_t at = 0; at < file.size(); at += kDiskBlockBytes) {
    try {
      disk.read(disk_format::kIdentityFile, at, {file.data() + at, kDiskBlockBytes});
    } catch (const Unreadable&) {
      unread = std::current_exception();
    }
  }
  try {
    return disk_format::decode_identity({file.data(), file.size()});
  } catch (const InvalidArgument&) {
    if (unread) std::rethrow_exception(unread);
    throw;
  }
}

template <class Body>
std::optional<Body> find_state(const Log::Contents& contents, Log::Kind kind,
                               protocol::HeapId heap = 0) {
  const auto found = contents.state.find({kind, heap});
  return found != contents.state.end() ? protocol::decode<Body>(found->second) : std::nullopt;
}

std::optional<protocol::Allowance> find_allowance(const Log::Contents& contents) {
  const auto found = contents.state.find({Log::Kind::kAllowance, 0});
  if (found == contents.state.end()) return std::nullopt;
  return decode_stored_allowance(found->second);
}

}  // namespace

void initialise_disk(Disk& disk, const disk_format::Identity& identity) {
  if (const auto files = disk.list(); !files.empty()) {
    throw InvalidArgument(files.contains(disk_format::kIdentityFile)
                              ? "data_dir is initialised already"
                              : "data_dir is not empty: it has " + files.begin()->first);
  }
  IdentityFile file{};
  disk_format::encode_identity(identity).copy(file.data(), file.size());
  Blocking blocking(disk);
  disk.append(disk_format::kIdentityFile, {file.data(), file.size()}, blocking.done());
  disk.sync(disk_format::kIdentityFile, blocking.done());
  blocking.finish();
}

Archive::Archive(Disk& disk, const ArchiveOptions& options)
    : disk_(disk),
      identity_(read_identity(disk)),
      log_(disk, identity_.salt, options.least_log_bytes, [this] { on_progress(); }) {}

void Archive::note_briefed() {
  if (may_lack_records_.exchange(false)) log_.keep(Log::Kind::kNotice, 0, protocol::encode(false));
}

void Archive::check_age(std::uint64_t sync_count, const std::set<protocol::HeapId>& unchecked) {
  const Log::Together together(&log_);
  if (log_.sync_count() < sync_count) {
    spdlog::error(
        "the disk is old: it has {} of the {} syncs that it had confirmed, so its copies count "
        "only on the word of a sound one",
        log_.sync_count(), sync_count);
    const std::lock_guard hold(mutex_);
    old_heaps_.insert(unchecked.begin(), unchecked.end());
    log_old_heaps();
  }
  log_.count_syncs_from(sync_count);
  briefed_count_ = sync_count;
}

void Archive::keep_only_as_old(const std::set<protocol::HeapId>& unchecked) {
  const std::lock_guard hold(mutex_);
  if (std::erase_if(old_heaps_, [&](auto heap) { return !unchecked.contains(heap); }) > 0)
    log_old_heaps();
}

void Archive::log_old_heaps() {
  const auto [kind, number] = Log::kHeapsFromOldDisk;
  log_.keep(kind, number, protocol::encode(std::vector(old_heaps_.begin(), old_heaps_.end())));
}

std::set<protocol::HeapId> Archive::heaps_from_old_disk() const {
  const std::lock_guard hold(mutex_);
  return old_heaps_;
}

bool Archive::is_from_old_disk(protocol::HeapId heap) const {
  const std::lock_guard hold(mutex_);
  return old_heaps_.contains(heap);
}

void Archive::restore(Holdings& holdings) {
  Loader loader(disk_, identity_.salt, holdings);
  const Log::Contents contents = loader.load();
  is_restart_ = contents.last != 0;
  roll_ = find_state<protocol::Roll>(contents, Log::Kind::kRoll);
  may_lack_records_ = find_state<bool>(contents, Log::Kind::kNotice).value_or(false);
  const auto [kind, number] = Log::kHeapsFromOldDisk;
  if (const auto heaps = find_state<std::vector<protocol::HeapId>>(contents, kind, number))
    old_heaps_.insert(heaps->begin(), heaps->end());
  log_.open(contents);
  holdings.log_to(*this);
  loader.hand_over(log_);
  if (const auto allowance = find_allowance(contents)) {
    holdings.allow(*allowance);
    holdings.ledger().await_allowance();
  }
  for (const auto heaps = holdings.heaps(); const auto& heap : *heaps) {
    if (const auto notice =
            find_state<protocol::SaveNotice>(contents, Log::Kind::kNotice, heap->id())) {
      heap->keep(*notice);
    }
  }
  disk_.finish();  // So that `on_progress` can be set.
  if (const auto bytes = holdings.ledger().overload_bytes()) {
    throw InvalidArgument(fmt::format(
        "data_dir holds {} of objects, and the capacity is {}: set `capacity` to at least {}MiB, "
        "on a machine with that much free. Nothing on the disk is lost",
        format_bytes(*bytes), format_bytes(holdings.capacity_bytes()), (*bytes / kMiB) + 1));
  }
}

}  // namespace farheap::server
