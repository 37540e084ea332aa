#include "runtime/api/heap_image.hpp"

#include <algorithm>
#include <deque>
#include <utility>

#include "base/fork.hpp"
#include "client/pool_access.hpp"
#include "client/snapshot/snapshot_driver.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/catalog/spare_copies.hpp"
#include "runtime/engine.hpp"
#include "runtime/formats/group_journal.hpp"
#include "runtime/heap/kept_page.hpp"
#include "runtime/heap/page_sizes.hpp"
#include "runtime/interface/pending.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kShardsReadAtOnce = 8;
constexpr std::size_t kDecidedPageBytes = 256 * kKiB;
constexpr int kMostSnapshotTries = 3;

}  // namespace

HeapImage::HeapImage(const HeapOptions& options)
    : engine_(make_shared_in_process<Engine>(RuntimeOptions{.budget_bytes = 8 * kMiB})),
      snapshot_(std::make_shared<client::SnapshotDriver>(
          engine_->background().loop(), client::load_credentials(options.key_file))) {}

// It delegates, so that the destructor runs if this throws.
HeapImage::HeapImage(const protocol::FindHeap& heap, const HeapOptions& options,
                     bool accepts_lost_shards)
    : HeapImage(options) {
  const Pending<protocol::HeapRecord> taken;
  snapshot_->start({client::coordinators_in(client::pool_or_default(options.pool)), heap,
                    client::checked_timeout(options.timeout), accepts_lost_shards},
                   taken.callback());
  const protocol::HeapRecord record = taken.take();
  heap_ = record.heap;
  shard_count_ = static_cast<std::uint32_t>(record.shards.size());
  succession_ = client::Succession::in(record);
  for (protocol::ShardIndex shard = 0; shard < shard_count_; ++shard) {
    if (!record.shards[shard].lost) continue;
    lost_shards_.push_back(shard);
    if (record.shards[shard].has_earliest_writes()) returnable_shards_.push_back(shard);
  }
  read_records();
}

HeapImage::~HeapImage() {
  const Pending<> closed;
  if (heap_ != 0) snapshot_->post([](client::SnapshotCore& core) { core.close(); });
  engine_->background().loop().post([done = closed.callback()] { done(nullptr); });
  wait_until([&] { return closed.ready(); });
}

// The two copies of a shard may differ in a write that was in flight, and any page may come from
// either. So the records that decide what is copied are read only once.
void HeapImage::read_records() {
  std::vector<protocol::ContainerId> sources = Catalog::Outline::sources();
  sources.push_back(GroupJournal::kContainer);
  if (!lost_shards_.empty())
    sources.insert(sources.end(), {SpareCopies::kContainer, MirrorFormat::kContainer});
  RecordsByKey pieces;
  scan(sources, false, [&](protocol::ContainerId container, Objects objects) {
    RecordsByKey& records = container == GroupJournal::kContainer ? pieces : decided_[container];
    for (const auto& [key, value] : objects) records.emplace(key, value);
  });
  if (!pieces.empty()) read_journal(pieces);
  if (!lost_shards_.empty())
    restore_lost_records(decided_, {heap_, shard_count_, lost_shards_}, succession_);
  Catalog::Outline outline(heap_);
  for (const auto& [container, records] : decided_) {
    for (const auto& [key, value] : records) {
      if (value) outline.add(container, key, *value);
    }
  }
  pointer_id_ = outline.pointer_id;
  containers_ = std::move(outline.lasting_containers);
  std::erase_if(decided_, [this](const auto& entry) {
    return std::ranges::count(containers_, entry.first) == 0;
  });
  for (const protocol::ContainerId source : sources) std::erase(containers_, source);
}

void HeapImage::read_journal(const RecordsByKey& pieces) {
  const auto read_piece = [&](std::string_view key) {
    const auto found = pieces.find(key);
    return found == pieces.end() ? std::nullopt : found->second;
  };
  const auto is_lost = [this](protocol::ShardIndex shard) {
    return std::ranges::binary_search(lost_shards_, shard);
  };
  const auto is_kept_after = [&](std::uint64_t owner) { return succession_.is_kept_after(owner); };
  const GroupJournal journal(heap_, shard_count_, 0);
  const GroupJournal::Remains remains{read_piece, is_lost, is_kept_after, succession_.last_move};
  const auto may_return = [this](protocol::ShardIndex shard) {
    return std::ranges::binary_search(returnable_shards_, shard);
  };
  if (!returnable_shards_.empty() &&
      std::ranges::any_of(journal.shards_in_doubt(remains), may_return)) {
    throw DataLost(
        "part of an unfinished group is in a lost shard; bring its servers back, or give "
        "it up with `farheap heap accept-loss`");
  }
  GroupJournal::for_each_write(
      journal.records(remains), [this](const protocol::WriteRecord& write) {
        decided_[write.container][std::string(write.key)] =
            write.erased ? std::nullopt : std::optional<std::string>(write.value);
      });
}

void HeapImage::for_each_page(VisitPage visit) {
  std::vector<client::ScannedObject> page;
  scan(containers_, true, [&](protocol::ContainerId container, Objects objects) {
    const auto writes = decided_.find(container);
    if (writes == decided_.end()) return visit(container, objects);
    page.assign(objects.begin(), objects.end());
    std::erase_if(page, [&](const auto& object) { return writes->second.contains(object.key); });
    visit(container, page);
  });
  for (const auto& [container, writes] : decided_) {
    page.clear();
    std::size_t bytes = 0;
    for (const auto& [key, value] : writes) {
      if (!value) continue;
      page.push_back({key, *value});
      bytes += key.size() + value->size();
      if (bytes < kDecidedPageBytes) continue;
      visit(container, std::exchange(page, {}));
      bytes = 0;
    }
    if (!page.empty()) visit(container, page);
  }
}

const RecordsByKey& HeapImage::decided_in(protocol::ContainerId container) const {
  static const RecordsByKey& none = *new RecordsByKey;
  const auto found = decided_.find(container);
  return found == decided_.end() ? none : found->second;
}

std::optional<std::string> HeapImage::find(protocol::ContainerId container, std::string_view key) {
  const RecordsByKey& decided = decided_in(container);
  if (const auto found = decided.find(key); found != decided.end()) return found->second;
  if (std::ranges::count(Catalog::Outline::sources(), container) != 0) return std::nullopt;
  return find_stored(container, key);
}

// No page ends between two keys with one hash.
std::optional<std::string> HeapImage::find_stored(protocol::ContainerId container,
                                                  std::string_view key) {
  const std::uint64_t hash = protocol::key_hash(protocol::container_seed(heap_, container), key);
  while (true) {
    const Pending<client::ScanPage> asked;
    send({container, protocol::shard_of(hash, shard_count_), hash}, asked.callback());
    const client::ScanPage page = asked.take();
    const auto found = std::ranges::find(page.objects, key, &client::ScannedObject::key);
    if (found != page.objects.end()) return std::string(found->value);
    if (page.next_hash != hash) return std::nullopt;
  }
}

void HeapImage::for_each_object(protocol::ContainerId container,
                                FunctionRef<void(const client::ScannedObject&)> visit) {
  const RecordsByKey& decided = decided_in(container);
  if (std::ranges::count(Catalog::Outline::sources(), container) == 0) {
    scan({container}, false, [&](protocol::ContainerId /*container*/, Objects objects) {
      for (const client::ScannedObject& object : objects) {
        if (!decided.contains(object.key)) visit(object);
      }
    });
  }
  for (const auto& [key, value] : decided) {
    if (value) visit({key, *value});
  }
}

protocol::Tally HeapImage::tally(protocol::ContainerId container,
                                 const protocol::TallyFilter& filter) {
  return tally_as_decided(
      decided_in(container), filter, [&] { return tally_stored(container, filter); },
      [&](std::string_view key) { return find_stored(container, key); });
}

protocol::Tally HeapImage::tally_stored(protocol::ContainerId container,
                                        const protocol::TallyFilter& filter) {
  std::deque<std::pair<protocol::ShardIndex, Pending<client::TallyPage>>> asked;
  const auto ask = [&](protocol::ShardIndex shard, std::uint64_t from_hash) {
    asked.push_back({shard, {}});
    snapshot_->post([=, done = asked.back().second.callback()](client::SnapshotCore& core) {
      core.tally({container, shard, from_hash}, filter, done);
    });
  };
  protocol::Tally total;
  for (protocol::ShardIndex begun = 0;; asked.pop_front()) {
    for (; begun < shard_count_ && asked.size() < kShardsReadAtOnce; ++begun) ask(begun, 0);
    if (asked.empty()) return total;
    const client::TallyPage page = asked.front().second.take();
    total = {total.keys + page.tally.keys, total.bytes + page.tally.bytes};
    if (page.next_hash) ask(asked.front().first, *page.next_hash);
  }
}

void HeapImage::send(const client::ScanRequest& request,
                     const client::Reply<client::ScanPage>& reply) {
  snapshot_->post([=](client::SnapshotCore& core) { core.scan(request, reply); });
}

void HeapImage::scan(const std::vector<protocol::ContainerId>& containers, bool is_last,
                     VisitPage visit) {
  struct Cursor {
    client::ScanRequest request;
    std::size_t container;
    Pending<KeptPage> page;
  };
  std::deque<Cursor> asked;
  std::vector<PageSizes> sizes(containers.size(), PageSizes(engine_->store().arena.limit_bytes()));
  const auto ask = [&](protocol::ShardIndex shard, std::size_t container, std::uint64_t from_hash) {
    const bool is_probe = !sizes[container].may_read_ahead();
    const client::ScanRequest request{containers[container], shard, from_hash, is_probe};
    const PageKeeper keeper{
        .share = &engine_->store().arena.for_pages(),
        .purpose = is_probe ? PageKeeper::Purpose::kProbe : PageKeeper::Purpose::kAhead,
        .most_small_bytes = sizes[container].most_small_bytes()};
    asked.push_back({request, container, {}});
    send(request, [keeper, done = asked.back().page.callback()](std::exception_ptr error,
                                                                client::ScanPage page) {
      done(std::move(error), keeper.keep(std::move(page)));
    });
  };
  for (protocol::ShardIndex begun = 0;;) {
    for (; begun < shard_count_ && asked.size() < kShardsReadAtOnce; ++begun) {
      if (!std::ranges::binary_search(lost_shards_, begun)) ask(begun, 0, 0);
    }
    if (asked.empty()) return;
    const Cursor at = std::move(asked.front());
    asked.pop_front();
    KeptPage early = at.page.take();
    client::ScanPage& page = early;
    const protocol::ShardIndex shard = at.request.shard;
    if (early.is_dropped) {
      const Pending<client::ScanPage> again;
      send({at.request.container, shard, at.request.from_hash}, again.callback());
      page = again.take();
    }
    sizes[at.container].note(page);
    if (early.is_dropped ? PageSizes::warns_of_large(page) : early.warns_of_large)
      sizes[at.container].note_warning();
    if (page.next_hash) {
      ask(shard, at.container, *page.next_hash);
    } else if (at.container + 1 < containers.size()) {
      ask(shard, at.container + 1, 0);
    } else if (is_last) {
      snapshot_->post([shard](client::SnapshotCore& core) { core.release(shard); });
    }
    if (!page.objects.empty()) visit(containers[at.container], page.objects);
  }
}

void HeapImage::name_heap(protocol::NameHeap request) {
  const Pending<> named;
  snapshot_->post([request = std::move(request), done = named.callback()](
                      client::SnapshotCore& core) { core.name_heap(request, done); });
  named.take();
}

protocol::Tally tally_as_decided(
    const RecordsByKey& decided, const protocol::TallyFilter& filter,
    FunctionRef<protocol::Tally()> tally_stored,
    FunctionRef<std::optional<std::string>(std::string_view)> find_stored) {
  using Sizes = std::map<std::string_view, std::size_t>;
  const auto read_hidden = [&] {
    Sizes sizes;
    for (const auto& [key, value] : decided) {
      if (const auto stored = find_stored(key)) sizes.emplace(key, stored->size());
    }
    return sizes;
  };
  Sizes after = read_hidden();
  Sizes before;
  protocol::Tally total;
  do {
    total = tally_stored();
    before = std::exchange(after, read_hidden());
  } while (before != after);
  protocol::Tally hidden;
  for (const auto& [key, bytes] : after) hidden.add(filter, key, bytes);
  for (const auto& [key, value] : decided) {
    if (value) total.add(filter, key, value->size());
  }
  return {total.keys - hidden.keys, total.bytes - hidden.bytes};
}

void outlast_lost_snapshots(FunctionRef<void()> copy) {
  for (int tries = 1;; ++tries) {
    try {
      return copy();
    } catch (const client::SnapshotLost&) {
      if (tries == kMostSnapshotTries) throw;
    }
  }
}

}  // namespace farheap::runtime
