// A roomy cache is held to all that a map is. A small one may have dropped any entry.
#include "farheap/cache.hpp"
#include "program_sim/mix/keyed_mix.hpp"

namespace farheap::sim {
namespace {

template <bool kIsRoomy>
class CacheMix final : public KeyedMix {
 public:
  explicit CacheMix(const MixSetting& setting)
      : KeyedMix(setting, 24),
        cache_(heap().template root<Cache<Key, std::string>>(setting.name, kCapacityBytes)) {
    add_step(8, [this] { get(any_key()); });
    add_step(10, [this] { put(any_key(), new_tag()); });
    add_step(3, [this] { erase(any_key()); });
    add_step(1,
             [this] { write("clear", clears, [&] { cache_.clear(); }, Timing::kBeforeAnyWait); });
    add_step(1, [this] { attempt("erase_expired", [&] { cache_.erase_expired(); }); });
    if constexpr (kIsRoomy) {
      add_step(3, [this] { get_or_compute(any_key(), new_tag()); });
      add_step(2, [this] { check_count([&] { return cache_.size(); }); });
    }
  }

 private:
  static constexpr std::uint64_t kCapacityBytes = kIsRoomy ? 1 << 30 : 3000;
  static constexpr std::size_t kValueBytes = kIsRoomy ? SIZE_MAX : 600;

  static std::string text(Tag tag) { return text_of(tag, kValueBytes); }
  static Tag tag_of(const std::optional<std::string>& value) {
    return value ? tag_in(*value, kValueBytes) : kAbsent;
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

  Cache<Key, std::string> cache_;
  std::size_t writes_running_ = 0;
  std::size_t computations_running_ = 0;
  bool is_contested_ = false;  // Whether a write has met the computations that are running.
};

const ListedMix<CacheMix<true>> kRoomyCache("roomy-cache");
const ListedMix<CacheMix<false>> kSmallCache("small-cache");

}  // namespace
}  // namespace farheap::sim
