// The jobs that walk a shard: scans and careful counts for the owner, pulls for a repair, and
// digests.
#include "protocol/control.hpp"
#include "server/replica/filler.hpp"
#include "server/replica/jobs.hpp"
#include "server/replica/replies.hpp"
#include "server/replica/shard_walk.hpp"
#include "transport/connection.hpp"

namespace farheap::server {
namespace {

using protocol::DataStatus;

/// For a pull that is not finished. It does not wait for a stalled drive: the puller asks again.
std::optional<ReplyFrame> refusal_if(bool is_flash_stalled, std::uint64_t id) {
  if (!is_flash_stalled) return std::nullopt;
  return encode_refusal(id, DataStatus::kBehind);
}

class ScanJob final : public Job {
 public:
  ScanJob(Lane& lane, std::uint64_t id, Owner owner, const protocol::Scan& request,
          const std::optional<Pulled>& pulled, std::size_t page_bytes)
      : Job(owner.heap->store().budget()),
        id_(id),
        page_bytes_(page_bytes),
        owner_(std::move(owner)),
        request_(request),
        pulled_(pulled),
        walk_(lane, request.from_hash, pulled ? pulled->until_hash : std::nullopt) {}

  std::optional<ReplyFrame> step() override {
    const auto [status, table] = find_readable(owner_, request_.shard, request_.container, pulled_);
    if (status != DataStatus::kOk) return encode_refusal(id_, status);
    if (!may_use(PageEncoder::memory_for(page_bytes_)))
      return encode_refusal(id_, DataStatus::kNoSpace);
    if (walk_.ended() || (page_.holds(page_bytes_) && walk_.can_stop())) {
      return page_.finish(walk_.cursor());
    }
    if (walk_.is_flash_stalled()) return encode_refusal(id_, DataStatus::kNotServed);
    bool blocked = false;
    const auto take = [&](const HashedObject& found) {
      if (table->blocks_listing(found)) {
        blocked = !walk_.end_before(found);
        return false;
      }
      if (found.object->erased()) return true;
      if (ends_page_before(request_, found.hash, *found.object) && found.hash != last_hash_) {
        walk_.end_before(found);
        return false;
      }
      last_hash_ = found.hash;
      page_.add_scanned(*found.object, request_.keys_only);
      return !page_.holds(page_bytes_);
    };
    walk_.step(table, take, [this](const Object& /*object*/) { return !request_.keys_only; });
    if (blocked) return encode_corrupt_key_refusal(id_);
    return std::nullopt;
  }

 private:
  std::uint64_t id_;
  std::size_t page_bytes_;
  Owner owner_;
  protocol::Scan request_;
  std::optional<Pulled> pulled_;
  Walk walk_;
  std::optional<std::uint64_t> last_hash_;
  PageEncoder page_ = PageEncoder::scan_result(owner_.heap->store().pages(), id_);
};

class CountJob final : public Job {
 public:
  CountJob(Lane& lane, std::uint64_t id, Owner owner, const protocol::Count& request,
           const std::optional<Pulled>& pulled)
      : Job(owner.heap->store().budget()),
        id_(id),
        owner_(std::move(owner)),
        request_(request),
        pulled_(pulled),
        walk_(lane) {}

  std::optional<ReplyFrame> step() override {
    const auto [status, table] = find_readable(owner_, request_.shard, request_.container, pulled_);
    if (status != DataStatus::kOk) return encode_refusal(id_, status);
    bool sure = true;
    const auto take = [&](const HashedObject& found) {
      sure = !table->blocks_listing(found);
      return sure;
    };
    walk_.step(table, take, [](const Object& /*object*/) { return false; });
    if (!sure) return encode_corrupt_key_refusal(id_);
    if (!walk_.ended()) return std::nullopt;
    return encode_reply(id_, protocol::CountResult{table != nullptr ? table->live_count() : 0});
  }

 private:
  std::uint64_t id_;
  Owner owner_;
  protocol::Count request_;
  std::optional<Pulled> pulled_;
  Walk walk_;
};

class PullJob final : public Job {
 public:
  PullJob(Holdings& holdings, Outputs& outputs, std::uint64_t id, std::shared_ptr<HeapCopy> heap,
          protocol::ShardIndex shard, ShardWalk walk, std::size_t page_bytes,
          std::optional<protocol::Version> above = {})
      : Job(heap->store().budget()),
        holdings_(holdings),
        outputs_(outputs),
        id_(id),
        page_bytes_(page_bytes),
        heap_(std::move(heap)),
        index_(shard),
        shard_(heap_->shard(shard)),
        start_(shard_.progress()),
        walk_(std::move(walk)),
        above_(above) {}

  protocol::Epoch shard_epoch() const { return start_.epoch; }

  std::optional<ReplyFrame> step() override {
    const TableMap* tables = shard_.held();
    if (tables == nullptr) return encode_refusal(id_, DataStatus::kNotServed);
    if (!may_use(PageEncoder::memory_for(page_bytes_)))
      return encode_refusal(id_, DataStatus::kNoSpace);
    std::size_t offers = 0;
    const auto is_wanted = [this](const Object& object) {
      return !above_ || object.version() > *above_;
    };
    const auto take = [&](const HashedObject& offered) {
      // Listing the objects takes as long as copying them.
      if (offers++ == 0) outputs_.serve_reads();
      if (!is_wanted(*offered.object)) {
        ++skipped_;
        return !is_full();
      }
      const HashedObject found = walk_.with_known_key(offered);
      const Object& object = *found.object;
      newest_ = std::max(newest_, object.version());
      if (walk_.drop().table != nullptr) add_drop(walk_.drop());
      if (found.stray) {
        page_.add_stray(walk_.container(), object, shard_.range().cell_of(found.hash));
        return !page_.holds(page_bytes_);
      }
      if (object.checksum() == kUnreadChecksum) search_files_for(*tables, found);
      page_.add_stored(walk_.container(), object);
      if (object.version() > start_.saved) {
        unsaved_[walk_.container()].emplace(object.key(), object.version());
      }
      return !page_.holds(page_bytes_);
    };
    if (!has_walked_ && walk_.step(*tables, take, is_wanted) &&
        (!is_full() || !walk_.within().can_stop())) {
      return refusal_if(walk_.within().is_flash_stalled(), id_);
    }
    has_walked_ = true;
    // A fill ends by asking for a stretch around each such value, and waits while that is refused.
    if (awaits_search_ && walk_.is_stretch()) return encode_refusal(id_, DataStatus::kBehind);
    // Or a stretch would seem to show that this copy never had what an unsaved drop has erased.
    if (walk_.is_stretch() && tables->find(walk_.container()) == nullptr) {
      const ShardCopy::UnsavedDrop drop = shard_.find_unsaved_drop(walk_.container());
      if (drop.table != nullptr) add_drop(drop);
    }
    bool awaits_flash = false;
    if (!unsaved_.empty()) {
      shard_.read_replaced(
          unsaved_, protocol::kPageBytes,
          [&](const auto& replaced) { awaits_flash = !add_replaced(replaced); },
          [this] { outputs_.serve_reads(); });
    }
    if (awaits_flash) return refusal_if(walk_.lane().is_flash_stalled(), id_);
    // A copy that was dropped meanwhile looks empty, which must not pass for the end.
    if (shard_.progress().generation != start_.generation) {
      return encode_refusal(id_, DataStatus::kStale);
    }
    return page_.finish(walk_.within().cursor(),
                        walk_.is_stretch() ? stretch_marks() : walk_.container());
  }

 private:
  protocol::ContainerId stretch_marks() const {
    return protocol::PullStretch::kEpochMark + start_.word_in +
           (shard_.has_only_pulled(newest_) ? protocol::PullStretch::kOnlyPulled : 0) +
           (shard_.cannot_pass() ? protocol::PullUnchecked::kCannotPass : 0);
  }

  /// For a value that flash may not have given. A disk that is given up may hang, so nobody waits
  /// for it.
  void search_files_for(const TableMap& tables, const HashedObject& found) {
    const Table* table = holdings_.archive() != nullptr ? tables.find(walk_.container()) : nullptr;
    const Object* stub = table != nullptr ? table->find(found.hash, found.object->key()) : nullptr;
    if (stub == nullptr || !stub->spilled() || !stub->is_unreadable()) return;
    const bool is_wanted = holdings_.wanted_values().add(
        {.copy = {heap_->id(), index_},
         .name = {walk_.container(), stub->version()},
         .hash = found.hash,
         .bytes = sizeof(Salvage::Values::value_type) + stub->footprint()});
    if (is_wanted && !holdings_.has_given_up_disk()) awaits_search_ = true;
  }

  /// A page that skips objects takes about as long as one that does not.
  bool is_full() const {
    constexpr std::size_t kBytesPerSkip = 32;
    return page_.holds(page_bytes_) || skipped_ * kBytesPerSkip >= page_bytes_;
  }

  /// It goes before what it erased, so that the puller never reads that.
  void add_drop(const ShardCopy::UnsavedDrop& drop) {
    if (!unsaved_[protocol::kDropsContainer].emplace(drop.key, drop.version).second) return;
    page_.add_stored({.container = protocol::kDropsContainer,
                      .version = drop.version,
                      .erased = true,
                      .key = drop.key});
  }

  /// Adds all or none. The puller asks for what is left out at the end of its fill.
  /// False while some are on their way from flash.
  bool add_replaced(ShardCopy::Replaced replaced) {
    constexpr std::size_t kMostFlashBytes = std::size_t{1} << 20;
    std::size_t flash_bytes = 0;
    std::size_t bytes = 0;
    std::size_t copied_bytes = 0;  // Whole pages are only borrowed.
    for (const auto& [container, object] : replaced) {
      bytes += object->value_bytes();
      if (object->spilled()) flash_bytes += object->value_bytes() + (2 * kFlashPageBytes);
      copied_bytes += std::min<std::size_t>(object->value_bytes(), kPageBytes);
    }
    // Their keys and the page's end take under twice the usual page.
    if (page_.size() + bytes + (2 * protocol::kPageBytes) > transport::kMaxFrameBytes) return true;
    if (flash_bytes > kMostFlashBytes) return true;
    bool is_loaded = true;
    for (auto& [container, object] : replaced) {
      object = walk_.lane().load(*object, Access::kAlone);
      is_loaded = is_loaded && object != nullptr;
    }
    if (!is_loaded) return false;
    auto charge = heap_->store().budget().try_charge(2 * copied_bytes);
    if (!charge) return true;
    replaced_charge_ = std::move(*charge);
    for (const auto& [container, object] : replaced) page_.add_stored(container, *object);
    const auto& [container, keys] = *unsaved_.begin();
    page_.add_stored({.container = container, .erased = true, .key = keys.begin()->first});
    return true;
  }

  Holdings& holdings_;
  Outputs& outputs_;
  std::uint64_t id_;
  std::size_t page_bytes_;
  std::shared_ptr<HeapCopy> heap_;
  protocol::ShardIndex index_;
  ShardCopy& shard_;
  ShardCopy::Progress start_;
  ShardWalk walk_;
  std::optional<protocol::Version> above_;
  std::size_t skipped_ = 0;
  bool has_walked_ = false;
  bool awaits_search_ = false;
  protocol::Version newest_;
  ShardCopy::Names unsaved_;
  MemoryBudget::Charge replaced_charge_;
  PageEncoder page_ = PageEncoder::object_page(heap_->store().pages(), id_, start_.saved);
};

class KeptJob final : public Job {
 public:
  KeptJob(Lane& lane, std::uint64_t id, std::shared_ptr<HeapCopy> heap,
          const protocol::Pull& request, std::size_t page_bytes, bool needs_same_epoch = false)
      : Job(heap->store().budget()),
        lane_(lane),
        id_(id),
        page_bytes_(page_bytes),
        heap_(std::move(heap)),
        request_(request),
        needs_same_epoch_(needs_same_epoch) {}

  std::optional<ReplyFrame> step() override {
    ShardCopy& shard = heap_->shard(request_.shard);
    if (shard.held() == nullptr) return encode_refusal(id_, DataStatus::kNotServed);
    if (!may_use(PageEncoder::memory_for(page_bytes_)))
      return encode_refusal(id_, DataStatus::kNoSpace);
    const ShardCopy::Progress progress = shard.progress();
    if (needs_same_epoch_ && progress.epoch != request_.shard_epoch)
      return encode_refusal(id_, DataStatus::kStale);
    PageEncoder page = PageEncoder::object_page(heap_->store().pages(), id_, progress.saved);
    std::optional<std::uint64_t> cursor = request_.from_hash;
    const bool is_held = request_.from_container == protocol::kHeldWrites;
    if (is_held) add_held(shard, cursor, page);
    if (!is_held && !add_kept(shard, cursor, page))
      return refusal_if(lane_.is_flash_stalled(), id_);
    return page.finish(
        cursor, is_held ? protocol::PullNewer::offer(progress.date) : request_.from_container);
  }

 private:
  /// False if its first value is on its way from flash.
  bool add_kept(ShardCopy& shard, std::optional<std::uint64_t>& cursor, PageEncoder& page) const {
    LoadedRun run(lane_);
    const bool has_all = shard.read_kept(cursor, [&](const KeyLog::Entry& entry) {
      const Object* kept = page.holds(page_bytes_) ? nullptr : run.load(*entry.replaced);
      if (kept != nullptr) page.add_stored(entry.container, entry.key, *kept);
      return kept != nullptr;
    });
    if (has_all) page.add_stored({.erased = true});
    return !run.is_blocked();
  }

  void add_held(ShardCopy& shard, std::optional<std::uint64_t>& cursor, PageEncoder& page) const {
    shard.read_held(cursor, [&](const KeyLog::Entry& entry) {
      if (page.holds(page_bytes_)) return false;
      page.add_stored({.container = entry.container,
                       .version = entry.version,
                       .erased = true,
                       .key = entry.key});
      return true;
    });
  }

  Lane& lane_;
  std::uint64_t id_;
  std::size_t page_bytes_;
  std::shared_ptr<HeapCopy> heap_;
  protocol::Pull request_;
  bool needs_same_epoch_;
};

class DigestJob final : public Job {
 public:
  DigestJob(Lane& lane, Filler& filler, std::shared_ptr<HeapCopy> heap,
            const protocol::WantDigest& request)
      : Job(heap->store().budget()),
        filler_(filler),
        heap_(std::move(heap)),
        shard_(heap_->shard(request.shard)),
        start_(shard_.progress()),
        walk_(lane, shard_, 0, 0),
        request_(request) {}

  std::optional<ReplyFrame> step() override {
    const TableMap* tables = shard_.readable();
    const auto add = [this](const HashedObject& found) {
      const auto& [hash, object, stray] = found;
      if (!object->erased()) {
        ++digest_.objects;
        digest_.sum += hash * (object->checksum() | (std::uint64_t{1} << 32));
      }
      if (!stray && (object->erased() || is_sound(hash, *object))) return true;
      if (++digest_.corrupt <= Filler::kMostMended) damage_.push_back(walk_.damage_at(found));
      return true;
    };
    const bool has_more = tables != nullptr && walk_.step(*tables, add);
    if (has_more &&
        !(walk_.within().is_flash_stalled() && walk_.lane().flash()->space.has_failed()))
      return std::nullopt;

    const ShardCopy::Progress end = shard_.progress();
    if (tables == nullptr || has_more || end.generation != start_.generation) {
      return protocol::encode_control(empty_digest(request_));
    }
    filler_.mend(heap_, digest_.shard, end.generation, std::move(damage_));
    digest_.steady = end.newest == start_.newest && end.newest <= end.saved;
    // A repaired copy never saw the tombstones that were forgotten, but has the same watermark.
    const protocol::Version newest = std::max(end.newest, end.saved);
    digest_.owner_epoch = newest.owner_epoch;
    digest_.write_number = newest.number;
    return protocol::encode_control(digest_);
  }

 private:
  Filler& filler_;
  std::shared_ptr<HeapCopy> heap_;
  ShardCopy& shard_;
  ShardCopy::Progress start_;
  ShardWalk walk_;
  std::deque<Damage> damage_;
  protocol::WantDigest request_;
  protocol::Digest digest_ = empty_digest(request_);
};

}  // namespace

std::unique_ptr<Job> make_scan_job(Lane& lane, std::uint64_t id, Owner owner,
                                   const protocol::Scan& request,
                                   const std::optional<Pulled>& pulled, std::size_t page_bytes) {
  return std::make_unique<ScanJob>(lane, id, std::move(owner), request, pulled, page_bytes);
}

std::unique_ptr<Job> make_pull_job(Holdings& holdings, Lane& lane, Outputs& outputs,
                                   std::uint64_t id, std::shared_ptr<HeapCopy> heap,
                                   const protocol::Pull& request, std::size_t page_bytes) {
  if (request.from_container == protocol::kKeptForUndo ||
      request.from_container == protocol::kHeldWrites) {
    return std::make_unique<KeptJob>(lane, id, std::move(heap), request, page_bytes);
  }
  ShardWalk walk(lane, heap->shard(request.shard), request);
  return std::make_unique<PullJob>(holdings, outputs, id, std::move(heap), request.shard,
                                   std::move(walk), page_bytes);
}

std::unique_ptr<Job> make_pull_job(Holdings& holdings, Lane& lane, Outputs& outputs,
                                   std::uint64_t id, std::shared_ptr<HeapCopy> heap,
                                   const protocol::PullStretch& request, std::size_t page_bytes) {
  const protocol::ShardIndex shard = request.from.shard;
  ShardWalk walk(lane, heap->shard(shard), request);
  auto job = std::make_unique<PullJob>(holdings, outputs, id, std::move(heap), shard,
                                       std::move(walk), page_bytes);
  // In a later epoch the copy may have been dropped and begun again, and would look empty.
  return job->shard_epoch() == request.from.shard_epoch ? std::move(job) : nullptr;
}

std::unique_ptr<Job> make_pull_job(Holdings& holdings, Lane& lane, Outputs& outputs,
                                   std::uint64_t id, std::shared_ptr<HeapCopy> heap,
                                   const protocol::PullNewer& request, std::size_t page_bytes) {
  if (request.from.from_container == protocol::kKeptForUndo)
    return std::make_unique<KeptJob>(lane, id, std::move(heap), request.from, page_bytes, true);
  const protocol::ShardIndex shard = request.from.shard;
  ShardWalk walk(lane, heap->shard(shard), request.from);
  auto job = std::make_unique<PullJob>(holdings, outputs, id, std::move(heap), shard,
                                       std::move(walk), page_bytes, request.above);
  return job->shard_epoch() == request.from.shard_epoch ? std::move(job) : nullptr;
}

std::unique_ptr<Job> make_count_job(Lane& lane, std::uint64_t id, Owner owner,
                                    const protocol::Count& request,
                                    const std::optional<Pulled>& pulled) {
  return std::make_unique<CountJob>(lane, id, std::move(owner), request, pulled);
}

std::unique_ptr<Job> make_digest_job(Lane& lane, Filler& filler, std::shared_ptr<HeapCopy> heap,
                                     const protocol::WantDigest& request) {
  return std::make_unique<DigestJob>(lane, filler, std::move(heap), request);
}

}  // namespace farheap::server
