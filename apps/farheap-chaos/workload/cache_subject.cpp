// Two caches. Even keys go to one with room for all, which must act as a map. Odd keys go to one
// that drops entries all the time: there, finding nothing is no evidence, but a value still is.
#include <string>
#include "base/units.hpp"
#include "containers/cache/cache_entry.hpp"
#include "farheap/cache.hpp"
#include "farheap/detail/map_parts.hpp"
#include "workload/subject.hpp"
#include "workload/value.hpp"

namespace farheap::chaos {
namespace {

constexpr std::uint32_t kKeys = 6000;

/// A cache that can say where its entries lie.
class Entries : public Cache<std::uint32_t, std::string> {
 public:
  Entries(const ObjectSpace& space, std::uint64_t capacity_bytes)
      : Cache(space, capacity_bytes), objects_(space) {}

  std::uint32_t shard_of(std::uint32_t key) const {
    return shard_holding(objects_, containers::EntryKey(detail::KeyBytes<std::uint32_t>(key)));
  }

 private:
  ObjectSpace objects_;
};

class CacheSubject final : public Subject {
 public:
  CacheSubject(Heap& heap, Recorder& recorder)
      : Subject(recorder, Container::kCache, kKeys),
        roomy_(heap.root<Entries>("roomy cache", kGiB)),
        tight_(heap.root<Entries>("tight cache", 512 * kKiB)) {
    recorder.locate(Container::kCache,
                    [this](Key key) { return cache_of(key).shard_of(key.index); });
  }

 private:
  static bool may_drop(Key key) { return key.index % 2 == 1; }
  Entries& cache_of(Key key) { return may_drop(key) ? tight_ : roomy_; }

  void step(Key key, Dice& dice) override {
    const std::uint32_t roll = dice.below(100);
    if (roll < 50) {
      read(key);
    } else if (roll < 92) {
      recorder().act(Call::kPut, key,
                     [&](Token token) { cache_of(key).put(key.index, make_value(key, token)); });
    } else {
      recorder().act(Call::kErase, key, [&](Token) { cache_of(key).erase(key.index); });
    }
  }

  Seen look_up(Key key) override {
    if (const auto value = cache_of(key).get(key.index)) return token_of(key, *value);
    return may_drop(key) ? std::nullopt : Seen(kAbsent);
  }

  Entries roomy_;
  Entries tight_;
};

}  // namespace

std::unique_ptr<Subject> open_cache(Heap& heap, Recorder& recorder) {
  return std::make_unique<CacheSubject>(heap, recorder);
}

}  // namespace farheap::chaos
