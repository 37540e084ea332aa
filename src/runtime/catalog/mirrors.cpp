#include "runtime/catalog/mirrors.hpp"

#include <algorithm>
#include <array>
#include <chrono>
#include <exception>

#include "base/pause_point.hpp"
#include "farheap/errors.hpp"
#include "protocol/checksum.hpp"
#include "protocol/wire.hpp"
#include "runtime/catalog/lost_keys.hpp"
#include "runtime/catalog/unpaid_records.hpp"
#include "runtime/formats/key_in_shard.hpp"
#include "runtime/interface/caller.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/pending.hpp"

namespace farheap::runtime {
namespace {

using namespace std::string_view_literals;

/// A silent shard holds up an open no longer than this, once another has answered.
constexpr Duration kMirrorPatience = std::chrono::milliseconds(200);

constexpr std::string_view kMirroredMark = "mark";
constexpr std::array kMirroredSettings{"format"sv};
/// A header, the record of an undo, and the first node of a list or a tree.
constexpr std::array kEntryKeys{"h"sv, "u"sv, "\0\0\0\0\0\0\0\0"sv};
constexpr std::span<const std::string_view> kEntries(kEntryKeys);

constexpr MirroredKeys kOfSequence{kEntries.first(2)};
constexpr MirroredKeys kOfFrame{kEntries.first(1)};
constexpr MirroredKeys kOfList{kEntries.last(1)};
/// A node starts with its level.
constexpr MirroredKeys kOfTree{.keys = kEntries.last(1), .leads_nowhere = [](auto node) {
                                 return node.starts_with("\0\0"sv);
                               }};

struct MirroredMark {
  /// The epoch of the owner that made them all.
  std::uint64_t owner = 0;
  std::vector<protocol::ShardIndex> shards;
  FARHEAP_FIELDS(owner, shards)
};

}  // namespace

constinit const MirroredKeys Mirrors::kOfSettings{kMirroredSettings, "layout"};
constinit const MirroredKeys Mirrors::kOfRoots{.prefix = ""};
constinit const MirroredKeys Mirrors::kOfAnyContainer{kEntries};

const MirroredKeys* Mirrors::of_container(std::string_view type_name) {
  if (type_name.starts_with("Vector<") || type_name.starts_with("Queue<")) return &kOfSequence;
  if (type_name.starts_with("OrderedMap<")) return &kOfTree;
  if (type_name.starts_with("List<")) return &kOfList;
  return type_name == "DataFrame" ? &kOfFrame : nullptr;
}

Mirrors::Mirrors(OpenHeap& heap, Space& settings)
    : heap_(heap),
      space_(heap.space(MirrorFormat::kContainer, "")),
      format_(heap.id(), heap.shard_count()) {
  settings.set_mirrored(&kOfSettings);
}

std::vector<std::string> Mirrors::mark_keys(protocol::HeapId heap, std::uint32_t shard_count) {
  const std::uint64_t seed = protocol::container_seed(heap, MirrorFormat::kContainer);
  std::vector<std::string> keys;
  for (protocol::ShardIndex shard = 0; shard < shard_count; ++shard) {
    keys.push_back(key_in_shard(seed, kMirroredMark, shard, shard_count));
  }
  return keys;
}

// A mirror's key is longer.
bool Mirrors::is_mark(std::string_view key) {
  return key.size() == kMirroredMark.size() + sizeof(std::uint64_t);
}

std::vector<protocol::ShardIndex> Mirrors::marked_shards(
    const std::vector<std::optional<std::string>>& marks, const client::Succession& succession) {
  if (marks.empty() || !marks[0] || std::ranges::count(marks, marks[0]) != std::ssize(marks))
    return {};
  const std::optional<MirroredMark> mark = protocol::decode<MirroredMark>(*marks[0]);
  if (!mark || !succession.is_kept_after(mark->owner)) return {};
  return mark->shards;
}

// Shards move between servers, and may have come to lie on the same two.
bool Mirrors::should_move(const std::vector<protocol::ShardIndex>& shards) const {
  const LostShards& places = heap_.lost_shards();
  const auto has_both_copies = [&](auto shard) { return places.count_servers({&shard, 1}) == 2; };
  return !places.any() && places.count_servers(shards) == 2 &&
         std::ranges::all_of(shards, has_both_copies) && places.furthest_from(shards.front());
}

void Mirrors::start() {
  const std::vector<std::string> keys = mark_keys(heap_.id(), heap_.shard_count());
  const auto [marks, are_partial] = ask(keys);
  std::vector<protocol::ShardIndex> shards = marked_shards(marks, heap_.session().succession());
  are_complete_ =
      !shards.empty() && std::ranges::max(shards) < heap_.shard_count() && !should_move(shards);
  if (!are_complete_) shards = heap_.lost_shards().choose_scattered(MirrorFormat::kMostMirrors);
  format_ = MirrorFormat(heap_.id(), heap_.shard_count(), std::move(shards));
  heap_.allow_mirrors(format_, [this] { return serve(); });
  const auto is_there = [](const auto& mark) { return mark.has_value(); };
  if (are_complete_ || (!are_partial && std::ranges::none_of(marks, is_there))) return;
  // This owner's writes may not reach the shards that those marks name.
  client::WriteBatch unmark = format_.new_batch();
  unmark.is_meant_for_lost_shards = true;
  for (protocol::ShardIndex shard = 0; shard < keys.size(); ++shard) {
    unmark.erase(shard, space_.id(), keys[shard]);
  }
  heap_.precede_all_with(std::move(unmark));
}

bool Mirrors::serve() const {
  return are_complete_ && !std::ranges::all_of(format_.shards(), [this](auto shard) {
           return heap_.lost_shards().contains(shard);
         });
}

void Mirrors::mark_complete() {
  const std::string mark =
      protocol::encode(MirroredMark{heap_.session().succession().own_epoch, format_.shards()});
  for (const std::string& key : mark_keys(heap_.id(), heap_.shard_count())) {
    if (!is_in_lost_shard(space_, key)) put_first_unpaid(space_, key, mark);
  }
  are_complete_ = true;
}

bool Mirrors::is_current(std::string_view key) const {
  return !is_mark(key) &&
         std::ranges::count(format_.shards(), heap_.shard_of(space_.hash(key))) != 0;
}

void Mirrors::erase_former() const {
  const ObjectSpace all = space_.unowned_handle();
  for (ObjectScan scan = all.scan(/*keys_only=*/true); scan.next();) {
    if (!is_mark(scan.key()) && !is_current(scan.key())) all.erase(scan.key());
  }
}

// These reads leave nothing resident, which the outbox's writes would not reach.
Mirrors::Answers Mirrors::ask(const std::vector<std::string>& keys) const {
  using Mirror = std::optional<std::string>;
  std::vector<Pending<Mirror>> asked;
  for (const std::string& key : keys) {
    heap_.session().read(MirrorFormat::kContainer, key, 0,
                         [done = asked.emplace_back().callback()](
                             std::exception_ptr error, std::optional<std::string_view> mirror) {
                           done(std::move(error), Mirror(mirror));
                         });
  }
  Answers answers;
  std::exception_ptr failure;
  const auto have_all = [&] {
    std::erase_if(asked, [&](const Pending<Mirror>& each) {
      if (!each.ready()) return false;
      try {
        answers.mirrors.push_back(each.take());
      } catch (const DataLost&) {  // NOLINT(bugprone-empty-catch)
      } catch (const Error&) {
        failure = std::current_exception();
      }
      return true;
    });
    return asked.empty();
  };
  wait_until([&] { return have_all() || !answers.mirrors.empty(); });
  wait_no_later_than(Clock::now() + kMirrorPatience, have_all);
  if (failure && answers.mirrors.empty()) std::rethrow_exception(failure);
  answers.are_partial = answers.mirrors.size() != keys.size();
  return answers;
}

// If a crash has left them different, any of them is a state that it might have left in all.
std::optional<std::optional<std::string>> Mirrors::recover(const Space& space,
                                                           std::string_view key) const {
  if (!are_complete_) return std::nullopt;
  for (const std::optional<std::string>& mirror : ask(format_.keys_of({space.id(), key})).mirrors) {
    if (!mirror) return std::optional<std::string>();
    if (const auto record = MirrorFormat::decode(*mirror)) return std::string(*record->value);
  }
  return std::nullopt;
}

// No batch names the payment, so it is a deposit.
Mirrors::Payment::~Payment() {
  for (const auto [hash, bytes] : paid_) heap_.note_deposit(heap_.shard_of(hash), bytes);
}

Mirrors::Payment Mirrors::pay(Space& space, std::string_view key,
                              FunctionRef<std::size_t(std::size_t)> new_size) const {
  Payment payment(heap_);
  if (!space.has_mirrors(key)) return payment;
  const std::size_t old_bytes = space.read(key, Access::kNormal).bytes().size();
  for (const auto [hash, bytes] : costs_of_growth(space, key, old_bytes, new_size(old_bytes))) {
    space_.charge(hash, bytes);
    payment.add({hash, bytes});
  }
  pause_point("mirrors.paid");
  return payment;
}

std::vector<Mirrors::Cost> Mirrors::costs_of_growth(const Space& space, std::string_view key,
                                                    std::size_t old_bytes,
                                                    std::size_t new_bytes) const {
  std::vector<Cost> costs;
  const std::size_t paid_bytes = are_complete_ ? old_bytes : 0;
  if (new_bytes <= paid_bytes) return costs;
  const std::uint64_t cost = protocol::footprint(0, new_bytes) - protocol::footprint(0, paid_bytes);
  for (const std::string& mirror_key : format_.keys_of({space.id(), key})) {
    costs.push_back({space_.hash(mirror_key), cost});
  }
  return costs;
}

ReadPin Mirrors::read(Space& space, std::string_view key) const {
  if (!space.is_local(key)) mend(space, key);
  return space.read(key, Access::kNormal);
}

// A copy that cannot be seen may differ, and may come back. But it does no harm until this owner
// writes, and one that only reads must work in a pool that cannot save.
void Mirrors::mend(Space& space, std::string_view key) const {
  if (!are_complete_ || heap_.is_published()) return;
  space.prefetch({&key, 1}, Access::kNormal);
  const Answers answers = ask(format_.keys_of({space.id(), key}));
  std::optional<std::string> value;
  if (const ReadPin pin = space.read(key, Access::kNormal)) value = pin.bytes();
  const MirrorFormat::Record record{space.id(), key, value};
  const bool is_own_lost = is_in_lost_shard(space, key);
  const bool blank = value && !is_own_lost && space.mirrored()->is_mere_data(*value);
  const std::optional<std::string> full = MirrorFormat::encode(record);
  if (!std::ranges::all_of(answers.mirrors, [&](const auto& mirror) {
        return mirror == full || (blank && mirror == MirrorFormat::kBlank);
      })) {
    return space.rewrite(key);
  }
  if (!answers.are_partial && !is_own_lost) return;
  client::WriteBatch writes = format_.new_batch();
  writes.is_meant_for_lost_shards = true;
  format_.write_own(writes, record, 0);
  format_.write_mirrors(writes, record, blank);
  heap_.precede_all_with(std::move(writes));
}

}  // namespace farheap::runtime
