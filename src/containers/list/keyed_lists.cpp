// Each list has a *head*, with its newest elements, and *chunks* with the rest, which never change.
//
// The head alone says what the list holds, and its write pin is the list's lock. A chunk is saved
// before any head that counts it, and erased after the head. So a crash leaves each list as it was
// after some call, and at worst chunks that no head counts. The checkpoint tells when to look for
// those. A group writes a head together with its new chunk, and so leaves none.
#include "farheap/detail/keyed_lists.hpp"

#include <absl/container/inlined_vector.h>
#include <fmt/core.h>

#include <algorithm>
#include <exception>
#include <initializer_list>
#include <vector>

#include "base/pause_point.hpp"
#include "base/random_id.hpp"
#include "containers/common/bytes_of.hpp"
#include "containers/common/checkpoint.hpp"
#include "farheap/detail/outside_group.hpp"
#include "farheap/detail/plain_reads.hpp"
#include "farheap/detail/shared_state.hpp"
#include "farheap/detail/steps.hpp"
#include "farheap/key_batch.hpp"
#include "runtime/catalog/lost_keys.hpp"
#include "runtime/groups/open_group.hpp"
#include "runtime/interface/errors_unheard.hpp"

namespace farheap::detail {
namespace {

using containers::bytes_of;
using containers::Checkpoint;

// An append may fetch and rewrite this much. Each chunk costs the pool about 80 B more.
constexpr std::size_t kMostTailBytes = 512;
constexpr std::size_t kMaxListKeyBytes = 1000;
constexpr std::size_t kListChunksAhead = 32;
constexpr std::size_t kKeysBesideGroup = 256;

struct ListHead {
  /// Tells the list's chunks from those of an erased list with the same key.
  std::uint64_t generation = 0;
  std::uint64_t chunks = 0;
  std::uint64_t elements = 0;

  static ListHead of(std::string_view stored) {
    return stored.empty() ? ListHead() : Stored<ListHead>::load(stored.substr(0, sizeof(ListHead)));
  }
  static std::string_view tail_of(std::string_view stored) {
    return stored.empty() ? stored : stored.substr(sizeof(ListHead));
  }
};

class ListKey {
 public:
  struct Place {
    std::uint64_t generation = 0;
    std::uint64_t number = 0;
  };

  static ListKey of_head(std::string_view key) {
    KeyedLists::check_key(key);
    return ListKey({kHeadPrefix, key});
  }
  static ListKey of_chunk(std::string_view key, const Place& place) {
    return ListKey({kChunkPrefix, bytes_of(place), key});
  }
  explicit ListKey(std::initializer_list<std::string_view> parts) {
    for (const std::string_view part : parts) bytes_.insert(bytes_.end(), part.begin(), part.end());
  }
  operator std::string_view() const { return {bytes_.data(), bytes_.size()}; }

  static bool is_head(std::string_view stored) { return stored.starts_with(kHeadPrefix); }
  static bool is_chunk(std::string_view stored) { return stored.starts_with(kChunkPrefix); }
  static Place place_in(std::string_view chunk) {
    return Stored<Place>::load(chunk.substr(kChunkPrefix.size(), sizeof(Place)));
  }
  static std::string_view key_in(std::string_view stored) {
    return stored.substr(is_head(stored) ? kHeadPrefix.size()
                                         : kChunkPrefix.size() + sizeof(Place));
  }

 private:
  static constexpr std::string_view kHeadPrefix = KeyedLists::kHeadPrefix;
  static constexpr std::string_view kChunkPrefix = "c:";

  absl::InlinedVector<char, 56> bytes_;
};

using ListKeys = absl::InlinedVector<ListKey, KeyBatch::kMostKeys>;

// As many of the first elements as fit, and at least one.
std::string_view first_elements(RunFormat format, std::string_view run, std::size_t room) {
  if (const std::size_t each = format.element_bytes) {
    return run.substr(0, std::max(room - room % each, each));
  }
  std::string_view rest = run;
  format.take(rest);
  for (std::string_view next = rest; !next.empty(); rest = next) {
    format.take(next);
    if (run.size() - next.size() > room) break;
  }
  return run.substr(0, run.size() - rest.size());
}

class OpenLists final : public KeyedLists, public SharedState {
 public:
  OpenLists(const ObjectSpace& space, RunFormat format)
      : SharedState(space),
        format_(format),
        checkpoint_(this->space(), 1, [](const protocol::WriteRecord& record) {
          return Checkpoint::owns(record.key) || (record.erased && ListKey::is_chunk(record.key));
        }) {}

  void recover() {
    checkpoint_.recover([this](Checkpoint::State state, std::string_view /*summary*/) {
      if (state == Checkpoint::State::kStale && !unwrap(space()).heap().is_published())
        free_stray_chunks();
    });
  }
  void before_flush() override {
    unwrap(space()).let_attachment_rest();
    checkpoint_.save([] { return std::string(1, '\1'); });
  }

  void append(std::string_view key, std::string_view run, std::uint64_t count) override {
    require_outside_group();
    unwrap(space()).check_writable();
    require_open();
    const ListKey head_key = ListKey::of_head(key);
    if (count == 0) return;
    if (WritePin head = space().write(head_key); try_add_to_tail(head, run, count)) return;
    const Checkpoint::Change change(checkpoint_);
    unwrap(space()).wait_for_outbox();  // Before the pin, so that readers do not wait too.
    WritePin head = space().write(head_key);
    if (!try_add_to_tail(head, run, count)) add_chunks(key, head, run, count);
  }
  void push_back(Group& group, std::string_view key, std::string_view run) override {
    require_open();
    // The arguments may lie in objects that the group lets go of.
    const ListKey head_key = ListKey::of_head(key);
    const std::string element(run);
    const std::string stored(group.read_bytes(space(), head_key).value_or(std::string_view()));
    ListHead head = ListHead::of(stored);
    ++head.elements;
    std::string tail = std::string(ListHead::tail_of(stored)) + element;
    try {
      if (tail.size() > kMostTailBytes) {
        group.put_bytes(space(), count_new_chunk(ListKey::key_in(head_key), head), tail);
        tail.clear();
      }
      group.put_bytes(space(), head_key, std::string(bytes_of(head)) + tail);
    } catch (const Error&) {
      unwrap(group).fail(std::current_exception());  // Or a chunk could go without its head.
      throw;
    }
  }
  bool erase(std::string_view key) override {
    require_outside_group();
    unwrap(space()).check_writable();
    require_open();
    const ListKey head_key = ListKey::of_head(key);
    const Checkpoint::Change change(checkpoint_);
    WritePin pin = space().write(head_key);
    if (!pin.exists()) return false;
    const ListHead head = ListHead::of(pin.view());
    pin.erase();
    pin.reset();
    free_chunks(key, head, 0);
    return true;
  }
  void clear() override {
    require_outside_group();
    unwrap(space()).check_writable();
    run_in_steps([&](auto stepped) {
      for_each_with_head_at_hand(ListKey::is_head, [&](std::string_view head) {
        erase(ListKey::key_in(head));
        stepped();
      });
    });
  }

  std::uint64_t count(std::string_view key) const override { return read_head(key).elements; }
  bool try_read(std::string_view key, Access access, Take take) const override {
    require_open();
    const std::string stored(read_plainly(space(), ListKey::of_head(key), access).bytes());
    const ListHead head = ListHead::of(stored);
    std::string run;
    for (std::uint64_t number = 0, asked = 0; number < head.chunks; ++number) {
      require_open();
      if (asked <= number + kListChunksAhead / 2) {
        ListKeys ahead;
        while (asked < std::min(head.chunks, number + kListChunksAhead)) {
          ahead.push_back(ListKey::of_chunk(key, {head.generation, asked++}));
        }
        fetch_ahead(ahead, access);
      }
      ReadPin chunk =
          read_plainly(space(), ListKey::of_chunk(key, {head.generation, number}), access);
      if (!chunk && read_head(key).generation != head.generation) return false;
      if (!chunk) throw DataLost("a part of this list is not in the pool; erase its key");
      run = chunk.bytes();
      chunk.reset();
      take(run);
    }
    take(ListHead::tail_of(stored));
    return true;
  }
  void for_each_key(FunctionRef<bool(std::string_view)> visit) const override {
    ObjectScan scan = scan_keys();
    const auto find_head = [&] {
      while (scan.next()) {
        if (ListKey::is_head(scan.key()) && scan.still_exists()) return true;
      }
      return false;
    };
    runtime::OpenGroup* const group = runtime::OpenGroup::around_read_of(unwrap(space()));
    if (group == nullptr) {
      while (find_head()) {
        if (!visit(ListKey::key_in(scan.key()))) return;
      }
      return;
    }
    // A scan is no part of a group, which lets go of its heads meanwhile.
    for (std::vector<std::string> keys;; keys.clear()) {
      group->step_out([&] {
        while (keys.size() < kKeysBesideGroup && find_head()) {
          keys.emplace_back(ListKey::key_in(scan.key()));
        }
      });
      if (!std::ranges::all_of(keys, visit) || keys.size() < kKeysBesideGroup) return;
    }
  }
  void prefetch(std::span<const std::string_view> keys) const override {
    require_open();
    ListKeys heads;
    for (const std::string_view key : keys) heads.push_back(ListKey::of_head(key));
    fetch_ahead(heads, Access::kNormal);
  }
  void evict(std::string_view key) const override {
    // A group would hold the head that this reads.
    if (runtime::OpenGroup* const group = runtime::OpenGroup::around_read_of(unwrap(space())))
      return group->step_out([&] { evict(key); });
    const ListHead head = read_head(key);
    space().evict(ListKey::of_head(key));
    for (std::uint64_t number = 0; number < head.chunks; ++number) {
      space().evict(ListKey::of_chunk(key, {head.generation, number}));
    }
  }

 private:
  ListHead read_head(std::string_view key) const {
    require_open();
    return ListHead::of(read_plainly(space(), ListKey::of_head(key)).bytes());
  }
  ObjectScan scan_keys() const {
    require_open();
    return space().scan(/*keys_only=*/true);
  }
  void fetch_ahead(const ListKeys& keys, Access access) const {
    const absl::InlinedVector<std::string_view, KeyBatch::kMostKeys> views(keys.begin(),
                                                                           keys.end());
    unwrap(space()).prefetch(views, access, kMaxChunkBytes);
  }

  static bool try_add_to_tail(WritePin& pin, std::string_view run, std::uint64_t count) {
    const std::size_t tail_bytes = ListHead::tail_of(pin.view()).size();
    if (tail_bytes + run.size() > kMostTailBytes) return false;
    ListHead head = ListHead::of(pin.view());
    head.elements += count;
    pin.resize(sizeof head + tail_bytes + run.size());
    char* const stored = pin.bytes().data();
    bytes_of(head).copy(stored, sizeof head);
    run.copy(stored + sizeof head + tail_bytes, run.size());
    return true;
  }
  // Returns its key. The tail moves there, so that must not lie in a lost shard.
  ListKey count_new_chunk(std::string_view key, ListHead& head) const {
    if (head.chunks == 0) head.generation = random_id();
    ListKey chunk_key = ListKey::of_chunk(key, {head.generation, head.chunks});
    runtime::require_sound_shard(unwrap(space()), chunk_key,
                                 "nothing was appended, since a part of the list");
    ++head.chunks;
    return chunk_key;
  }
  // Moves the tail and the run into new chunks.
  void add_chunks(std::string_view key, WritePin& pin, std::string_view run, std::uint64_t count) {
    ListHead head = ListHead::of(pin.view());
    const std::uint64_t old_chunks = head.chunks;
    head.elements += count;
    std::exception_ptr error;  // A task must not yield while an exception is in flight.
    try {
      for (std::string chunk(ListHead::tail_of(pin.view())); !run.empty(); chunk.clear()) {
        const std::string_view part = first_elements(format_, run, kMaxChunkBytes - chunk.size());
        run.remove_prefix(part.size());
        space().put_first(count_new_chunk(key, head), chunk.append(part), Access::kOnce);
        pause_point("lists.chunk_made");
      }
      return pin.assign(bytes_of(head));
    } catch (...) {
      error = std::current_exception();
    }
    free_chunks(key, head, old_chunks);
    std::rethrow_exception(error);
  }
  // The call's outcome is settled by now, so what this cannot do is left to the next opening.
  void free_chunks(std::string_view key, const ListHead& head, std::uint64_t first) try {
    const runtime::ErrorsUnheard by_the_caller;
    pause_point("lists.freeing");
    for (std::uint64_t number = first; number < head.chunks; ++number) {
      space().erase_last(ListKey::of_chunk(key, {head.generation, number}));
    }
  } catch (const Error&) {
    checkpoint_.give_up();
  }

  void for_each_with_head_at_hand(bool (*is_wanted)(std::string_view stored), Take visit) const {
    std::vector<std::string> found;
    const auto visit_found = [&] {
      ListKeys heads;
      for (const std::string& each : found)
        heads.push_back(ListKey::of_head(ListKey::key_in(each)));
      fetch_ahead(heads, Access::kNormal);
      for (const std::string& each : found) visit(each);
      found.clear();
    };
    for (ObjectScan scan = scan_keys(); scan.next();) {
      if (is_wanted(scan.key())) found.emplace_back(scan.key());
      if (found.size() == KeyBatch::kMostKeys) visit_found();
    }
    visit_found();
  }
  void free_stray_chunks() try {
    const Checkpoint::Change change(checkpoint_);
    for_each_with_head_at_hand(ListKey::is_chunk, [&](std::string_view chunk) {
      const ListHead head = read_head(ListKey::key_in(chunk));
      const ListKey::Place place = ListKey::place_in(chunk);
      if (place.generation != head.generation || place.number >= head.chunks) space().erase(chunk);
    });
  } catch (const DataLost&) {
    checkpoint_.give_up();  // Strays only take up room.
  }

  const RunFormat format_;
  Checkpoint checkpoint_;
};

}  // namespace

void RunFormat::add(std::string& run, std::string_view element) const {
  runtime::check_sizes({}, element.size());
  if (element_bytes == 0) run.append(bytes_of(static_cast<std::uint32_t>(element.size())));
  run.append(element);
}

void KeyedLists::check_key(std::string_view key) {
  if (key.size() > kMaxListKeyBytes) {
    throw InvalidArgument(fmt::format("a key has {} bytes, and the limit in a ListMap is {}",
                                      key.size(), kMaxListKeyBytes));
  }
}

std::shared_ptr<KeyedLists> KeyedLists::open(const ObjectSpace& space, RunFormat format) {
  const std::shared_ptr<OpenLists> lists = SharedState::of<OpenLists>(space, format);
  lists->recover();
  return lists;
}

}  // namespace farheap::detail
