// A roomy cache is held to all that a map is. A small one may have dropped any entry.
#include "containers/cache/cache_entry.hpp"
#include "farheap/cache.hpp"
#include "program_sim/mix/keyed_mix.hpp"

namespace farheap::sim {
namespace {

struct EvictableCache : Cache<std::uint64_t, std::string> {
  EvictableCache(ObjectSpace entries, std::uint64_t capacity_bytes)
      : Cache(entries, capacity_bytes), space(std::move(entries)) {}
  void evict(std::uint64_t key) const {
    space.evict(containers::EntryKey(detail::KeyBytes<std::uint64_t>(key)));
  }

  ObjectSpace space;
};

// Padding makes the values too large to fetch just for their headers.
template <bool kIsRoomy, std::size_t kPaddingBytes = 0>
class CacheMix final : public KeyedMix {
 public:
  explicit CacheMix(const MixSetting& setting)
      : KeyedMix(setting, 24),
        cache_(heap().template root<EvictableCache>(setting.name, kCapacityBytes)) {
    const auto copy = [this](auto& old, auto& fresh) {
      for (Key key = 0; key < keys(); ++key) {
        if (const auto value = old.get(key)) fresh.put(key, *value);
      }
    };
    allow_migration<EvictableCache>(setting.name, copy, kCapacityBytes);
    add_step(8, [this] { get(any_key()); });
    add_step(10, [this] { put(any_key(), new_tag()); });
    add_step(3, [this] { erase(any_key()); });
    add_step(1,
             [this] { write("clear", clears, [&] { cache_.clear(); }, Timing::kBeforeAnyWait); });
    add_step(1, [this] { attempt("erase_expired", [&] { cache_.erase_expired(); }); });
    if constexpr (kPaddingBytes != 0) {
      add_step(12, [this] { attempt("evict", [&] { cache_.evict(any_key()); }); });
    }
    add_step(3, [this] { contains(any_key()); });
    if constexpr (kIsRoomy) {
      add_step(3, [this] { get_or_compute(any_key(), new_tag()); });
      add_step(2, [this] { check_count([&] { return cache_.size(); }); });
    }
  }

 private:
  static constexpr std::uint64_t kCapacityBytes = kIsRoomy ? 1 << 30 : 3000 + (6 * kPaddingBytes);
  static constexpr std::size_t kValueBytes = kIsRoomy ? SIZE_MAX : 600;

  static std::string text(Tag tag) {
    return text_of(tag, kValueBytes).insert(0, kPaddingBytes, ' ');
  }
  static Tag tag_of(const std::optional<std::string>& value) {
    return value ? tag_in(std::string_view(*value).substr(kPaddingBytes), kValueBytes) : kAbsent;
  }

  State read_all() override {
    const std::uint64_t size = cache_.size();
    const std::uint64_t used_bytes = cache_.used_bytes();
    State seen(keys(), kAbsent);
    std::uint64_t bytes = 0;
    for (Key key = 0; key < keys(); ++key) {
      const std::optional<std::string> value = cache_.get(key);
      seen[key] = tag_of(value);
      if (value) bytes += sizeof key + value->size() + kCacheEntryOverheadBytes;
    }
    require(size == keys() - std::ranges::count(seen, kAbsent), "size and the gets disagree");
    require(used_bytes == bytes, "used_bytes and the gets disagree");
    return seen;
  }
  bool may_lack_entries() const override { return !kIsRoomy; }

  void get(Key key) {
    call(fmt::format("get {}", key), reads(key), [&] {
      const Tag tag = tag_of(cache_.get(key));
      return kIsRoomy || tag != kAbsent ? tag : kUnchecked;
    });
  }
  void contains(Key key) {
    call(fmt::format("contains {}", key), looks_for(key), [&]() -> Answer {
      if (cache_.contains(key)) return 1;
      return kIsRoomy ? 0 : kUnchecked;
    });
  }
  void put(Key key, Tag tag) {
    write(fmt::format("put {} {}", key, tag), writes(key, tag),
          [&] { cache_.put(key, text(tag)); });
  }
  void erase(Key key) {
    write(fmt::format("erase {}", key), writes(key, kAbsent), [&] { cache_.erase(key); });
  }
  void write(const std::string& what, Effect effect, FunctionRef<void()> make,
             Timing timing = Timing::kAnyInstant) {
    ++writes_running_;
    is_contested_ = true;
    call(what, std::move(effect), [&] { return make(), kDone; }, timing);
    --writes_running_;
  }
  // A write that comes meanwhile keeps the result from being stored, even if that write then fails.
  void get_or_compute(Key key, Tag tag) {
    const auto effect = [=](State& state) {
      if (state[key] == kAbsent) state[key] = tag;
      return state[key];
    };
    if (computations_running_++ == 0) is_contested_ = writes_running_ != 0;
    call(fmt::format("get_or_compute {} {}", key, tag), effect, [&] {
      const Tag got = tag_of(cache_.get_or_compute(key, [&] { return linger(), text(tag); }));
      return is_contested_ && got != kTorn ? kInDoubt : got;
    });
    --computations_running_;
  }

  EvictableCache cache_;
  std::size_t writes_running_ = 0;
  std::size_t computations_running_ = 0;
  bool is_contested_ = false;  // Whether a write has met the computations that are running.
};

const ListedMix<CacheMix<true>> kRoomyCache("roomy-cache");
const ListedMix<CacheMix<false>> kSmallCache("small-cache");
const ListedMix<CacheMix<true, 20'000>> kRoomyCacheOfPages("roomy-cache-of-pages");
const ListedMix<CacheMix<false, 20'000>> kSmallCacheOfPages("small-cache-of-pages");

}  // namespace
}  // namespace farheap::sim
