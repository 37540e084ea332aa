// A new build checks a map's keys, and opens it, in a pool that is full or has lost shards.
#include "containers/common/bytes_of.hpp"
#include "farheap/hash_map.hpp"
#include "faults/lost_shards_test.hpp"

namespace farheap::faults::key_checks {

constexpr int kKeys = 2000;
// A new build would give this key other bytes.
int changed_key = -1;

struct Coded {
  int number;
};

}  // namespace farheap::faults::key_checks

template <>
struct farheap::Codec<farheap::faults::key_checks::Coded> {
  using Coded = faults::key_checks::Coded;

  static void encode(const Coded& key, std::string& out) {
    out += std::to_string(key.number);
    if (key.number == faults::key_checks::changed_key) out += " v2";
  }
  static Coded decode(std::string_view bytes) { return {std::stoi(std::string(bytes))}; }
};

namespace farheap::faults::key_checks {
namespace {

using Map = HashMap<Coded, int>;

void fill_as_another_build(Heap& heap, const std::string& name) {
  changed_key = -1;
  auto map = heap.root<Map>(name);
  for (int i = 0; i < kKeys; ++i) map.put({i}, i);
  const std::uint64_t id = unwrap(map.space()).id();
  runtime::Space& settings = unwrap(heap.objects()).heap().space(0, "");
  settings.unowned_handle().put(std::string("keys").append(containers::bytes_of(id)), "another");
  heap.flush();
}

using KeyChecksInFullPool = FaultTest;

TEST_F(KeyChecksInFullPool, RefuseAChangedKeyAndOpenTheRest) {
  start(3, 32 * kMiB);
  open();
  Heap earlier = Heap::open("keys");
  fill_as_another_build(earlier, "map");
  earlier.close();
  table().fill_pool(1);

  Heap later = Heap::open("keys");
  changed_key = kKeys / 2;
  EXPECT_THROW(later.root<Map>("map"), TypeMismatch);
  changed_key = -1;
  EXPECT_EQ(later.root<Map>("map").get({1}), 1);
  later.close();
}

using KeyChecksWithLostShards = LostShardsTest;

TEST_F(KeyChecksWithLostShards, ReadEverySoundKey) {
  constexpr int kMaps = 24;  // Some lose their names.
  for (int i = 0; i < kMaps; ++i) fill_as_another_build(own_heap(), std::to_string(i));
  lose_shards();
  reopen();
  learn_of_loss(own_heap());

  int checked = 0;
  for (int i = 0; i < kMaps; ++i) {
    const std::string name = std::to_string(i);
    ObjectSpace space;
    if (meets_loss([&] { space = space_of<Map>(name); })) continue;
    ++checked;
    int sound = 0;
    for (int refused = 0; refused < 3; ++refused) {
      while (is_lost(space, std::to_string(++sound))) {
      }
      changed_key = sound;
      EXPECT_THROW(own_heap().root<Map>(name), TypeMismatch);
    }
    changed_key = -1;
    EXPECT_EQ(own_heap().root<Map>(name).get({sound}), sound);
  }
  EXPECT_GT(checked, 0);
}

}  // namespace
}  // namespace farheap::faults::key_checks
