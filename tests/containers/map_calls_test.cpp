// Every call of the maps and the cache, against a model: beside each other call, and with each of
// its steps failing in turn.
#include <fmt/ranges.h>

#include <map>

#include "containers/call_pairs.hpp"
#include "farheap/cache.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/ordered_map.hpp"
#include "farheap/shared_ptr.hpp"

namespace farheap::testing::map_calls {

struct Plain {
  std::int64_t number = 0;
};
struct Text {
  std::int64_t number = 0;
  std::string text;
};
struct Owner {
  std::int64_t number = 0;
  UniqueField<std::int64_t> payload;
  SharedField<std::int64_t> common;
};
struct TextOwner {
  std::int64_t number = 0;
  std::string text;
  UniqueField<std::int64_t> payload;
  SharedField<std::int64_t> common;
};

namespace {

using call_pairs::Answer;
using call_pairs::kDone;
using call_pairs::kNoElement;
using call_pairs::Numbers;

constexpr int kKeys = 12;

struct Model {
  /// By key, with `kNoElement` where there is no entry.
  Numbers entries = Numbers(kKeys, kNoElement);
  /// How often each key has been stored or erased.
  Numbers writes = Numbers(kKeys, 0);

  const Numbers& numbers() const { return entries; }
  Answer has(int key) const { return entries[key] != kNoElement ? 1 : 0; }
  Answer size() const { return kKeys - std::ranges::count(entries, kNoElement); }
  Answer exchange(int key, Answer number) {
    ++writes[key];
    return std::exchange(entries[key], number);
  }
  Answer set(int key, Answer number) { return exchange(key, number), kDone; }
};

template <class Far>
class MapCallsTest : public SmallHeapTest {
 protected:
  using V = typename Far::mapped_type;
  static constexpr bool kOwns = detail::HoldsClaims<V>;
  static constexpr bool kCache = std::is_same_v<Far, Cache<int, V>>;
  static constexpr bool kHashed = std::is_same_v<Far, HashMap<int, V>>;

  /// A count may see a `clear` half done.
  enum class Kind : std::uint8_t { kOneKey, kCount, kClear };
  struct Call {
    std::string name;
    Kind kind;
    std::function<Answer()> real;
    call_pairs::Step<Model> step;
  };

  void check_all_pairs() {
    open(/*capacity_bytes=*/1 << 20);
    for (const int key : {4, 5}) add_calls_on(key);
    add_calls_on_all();
    call_pairs::Partner partner;
    call_pairs::for_each_pair(calls_, [&](const Call& a, const Call& b) {
      if (std::minmax({a.kind, b.kind}) == std::pair(Kind::kCount, Kind::kClear)) return;
      const Model start = refill();
      if (dice_.one_in(50)) evict_all();
      call_pairs::Outcome outcome{
          partner.call_both(dice_, [&](std::size_t i) { return (i == 0 ? a : b).real(); })};
      outcome.numbers = contents();
      EXPECT_TRUE(call_pairs::can_reach<Model>(outcome, {&a.step, &b.step}, {start}))
          << fmt::format("on {}, {} gave {} and {} gave {}, which left {}", start.entries, a.name,
                         *outcome.answers[0], b.name, *outcome.answers[1], outcome.numbers);
    });
    expect_nothing_leaked();
  }

  template <class Failure>
  void check_failures(const char* point) {
    for (const int key : {0, 5, kKeys - 1}) add_calls_on(key);
    add_calls_on_all();
    for (const Call& call : calls_) {
      for (int step = 0; !HasFailure() && check_failure<Failure>(call, point, step);) ++step;
    }
    EXPECT_GT(failures_, 0);
    if (!kCache || !std::is_same_v<Failure, DataLost>) expect_nothing_leaked();
  }

 private:
  /// A few of these fill a leaf of an ordered map.
  static constexpr std::size_t kLongestText = 1000;
  /// Room for about half of the keys, so that a cache's stores drop entries.
  static constexpr std::size_t kTightCapacityBytes =
      kKeys / 2 * (kCacheEntryOverheadBytes + (Flat<V> ? sizeof(V) : kLongestText / 2));

  void open(std::uint64_t capacity_bytes) {
    const std::string name = std::to_string(++roots_);
    if constexpr (kCache) {
      far_ = heap().template root<Far>(name, capacity_bytes);
      space_ = heap().root_space(name, Far::type_tag());
    } else {
      far_ = heap().template root<Far>(name);
      space_ = far_->space();
    }
    if (!common_) common_ = make_shared<std::int64_t>(heap(), 0);
  }

  static std::string text_of(std::int64_t number) {
    return pattern(number, number * 397 % kLongestText);
  }
  V make(std::int64_t number) {
    const call_pairs::MayFail setting_up(false);
    V value;
    value.number = number;
    if constexpr (!Flat<V>) value.text = text_of(number);
    if constexpr (kOwns) {
      value.payload.reset(make_unique<std::int64_t>(heap(), number));
      value.common.reset(common_);
    }
    return value;
  }
  static Answer number_of(const auto& value) { return value ? value->number : kNoElement; }

  // It also checks the count, and that every value is whole.
  Numbers contents() {
    if constexpr (kCache) far_->size();  // Its pending puts now drop what they will.
    Model found;
    for (int key = 0; key < kKeys; ++key) {
      const std::optional<V> value = far_->get(key);
      if (!value) continue;
      found.entries[key] = value->number;
      if constexpr (!Flat<V>) {
        EXPECT_EQ(value->text, text_of(value->number));
      }
      if constexpr (kOwns) {
        EXPECT_TRUE(value->payload.exists() && value->payload.load() == value->number);
      }
    }
    if (!kHashed || dice_.one_in(20)) {  // A hash map's count needs the pool.
      EXPECT_EQ(static_cast<Answer>(far_->size()), found.size());
    }
    return found.entries;
  }
  Model refill() {
    for (int key = 0; key < kKeys; ++key) {
      dice_.one_in(3) ? void(far_->erase(key))
                      : far_->put(key, make(static_cast<std::int64_t>(1 + dice_.below(99))));
    }
    return {contents()};
  }
  void evict_all() {
    heap().flush();
    for (const ObjectSpace& space : {space_, heap().objects()}) {
      for (ObjectScan scan = space.scan(/*keys_only=*/true); scan.next();) space.evict(scan.key());
    }
  }
  void expect_nothing_leaked() {
    far_->clear();
    common_.reset();
    close_heap();
    heap().for_each_object([](ObjectId, std::string_view) { ADD_FAILURE() << "an object leaked"; });
  }

  // False if the call has fewer steps than that.
  template <class Failure>
  bool check_failure(const Call& call, const char* point, int step) {
    // A cache remembers a loss for good, and cannot be cleared of it.
    if (far_ && (!kCache || !std::is_same_v<Failure, DataLost>)) far_->clear();
    open(kTightCapacityBytes);
    Model model = refill();
    evict_all();
    const auto [answer, has_reached_step] = call_pairs::fail_at<Failure>(point, step, call.real);
    if (!answer) ++failures_;
    SCOPED_TRACE(fmt::format("{} on {}, at step {}", call.name, model.entries, step));
    if (answer) {
      EXPECT_EQ(answer, call_pairs::run_to_end(call.step, model));
    }
    if (kCache && std::is_same_v<Failure, DataLost> && call.kind == Kind::kClear) {
      try {
        heap().flush();
      } catch (const DataLost&) {  // It reports what the clear met.
        EXPECT_TRUE(answer && has_reached_step);
      }
    }
    // A store that the pool has no room for must not even drop other entries.
    const bool may_drop =
        kCache && call.kind != Kind::kClear && (answer || !std::is_same_v<Failure, PoolFull>);
    const Numbers found = contents();
    for (int key = 0; key < kKeys; ++key) {
      if (may_drop && found[key] == kNoElement) model.entries[key] = kNoElement;
    }
    EXPECT_EQ(found, model.entries) << (answer ? "it returned" : "it threw");
    return has_reached_step;
  }

  template <class Real, class Modelled>
  void add(std::string name, Kind kind, Real real, Modelled modelled) {
    calls_.push_back(
        {std::move(name), kind, call_pairs::as_call(real), call_pairs::as_step<Model>(modelled)});
  }

  void add_calls_on(int key) {
    const auto add_one = [&](const char* name, auto real, auto modelled) {
      add(fmt::format("{}({})", name, key), Kind::kOneKey, real, modelled);
    };
    add_one(
        "get", [=, this] { return number_of(far_->get(key)); },
        [=](Model& model) { return model.entries[key]; });
    add_one(
        "contains", [=, this] { return Answer{far_->contains(key)}; },
        [=](Model& model) { return model.has(key); });
    for (const std::int64_t number : {101, 103}) {  // A short text, and a long one.
      add_one(
          "put", [=, this] { far_->put(key, make(number)); },
          [=](Model& model) { return model.set(key, number); });
    }
    add_one(
        "erase", [=, this] { return Answer{far_->erase(key)}; },
        [=](Model& model) { return Answer{model.exchange(key, kNoElement) != kNoElement}; });
    if constexpr (kCache) {
      add_one(
          "get_or_compute",
          [=, this] { return far_->get_or_compute(key, [&] { return make(108); }).number; },
          [=](Model& model, std::int64_t& writes_at_miss) -> std::optional<Answer> {
            if (writes_at_miss != call_pairs::kNotStarted) {
              if (model.writes[key] == writes_at_miss) model.entries[key] = 108;
              return 108;
            }
            writes_at_miss = model.writes[key];
            return model.has(key) != 0 ? std::optional(model.entries[key]) : std::nullopt;
          });
    } else {
      add_one(
          "insert", [=, this] { return Answer{far_->insert(key, make(108))}; },
          [=](Model& model) { return model.has(key) != 0 ? 0 : (model.set(key, 108), Answer{1}); });
      add_one(
          "update",
          [=, this] { far_->update(key, [&](V& value) { value = make(value.number + 1001); }); },
          [=](Model& model) {
            return model.set(key, std::max<Answer>(model.entries[key], 0) + 1001);
          });
      add_one(
          "take", [=, this] { return number_of(far_->take(key)); },
          [=](Model& model) { return model.exchange(key, kNoElement); });
    }
    if constexpr (kHashed) {
      add_one(
          "discard", [=, this] { far_->discard(key); },
          [=](Model& model) { return model.set(key, kNoElement); });
    }
    if constexpr (kHashed && Flat<V>) {
      add_one(
          "find_for_write",
          [=, this] {
            if (auto guard = far_->find_for_write(key)) *guard = make(guard->number + 2000);
          },
          [=](Model& model) {
            return model.has(key) != 0 ? model.set(key, model.entries[key] + 2000) : kDone;
          });
    }
  }

  void add_calls_on_all() {
    add(
        "size", Kind::kCount, [this] { return static_cast<Answer>(far_->size()); },
        [](Model& model) { return model.size(); });
    add(
        "empty", Kind::kCount, [this] { return Answer{far_->empty()}; },
        [](Model& model) { return Answer{model.size() == 0}; });
    add(
        "clear", Kind::kClear, [this] { far_->clear(); },
        [](Model& model) {
          for (int key = 0; key < kKeys; ++key) model.set(key, kNoElement);
          return kDone;
        });
    if constexpr (kCache) {
      add(
          "erase_expired", Kind::kOneKey, [this] { far_->erase_expired(); },
          [](Model&) { return kDone; });
    }
  }

  Dice dice_{1};
  std::optional<Far> far_;
  ObjectSpace space_;
  SharedPtr<std::int64_t> common_;
  std::vector<Call> calls_;
  int roots_ = 0;
  int failures_ = 0;
};

using Maps = ::testing::Types<HashMap<int, Text>, HashMap<int, Owner>, HashMap<int, TextOwner>,
                              OrderedMap<int, Text>, Cache<int, Plain>, Cache<int, Text>,
                              Cache<int, TextOwner>>;
TYPED_TEST_SUITE(MapCallsTest, Maps);

TYPED_TEST(MapCallsTest, PairsActAsIfOneStepCameAtATime) { this->check_all_pairs(); }

TYPED_TEST(MapCallsTest, ACallThatFindsThePoolFullChangesNothing) {
  this->template check_failures<PoolFull>("credit.needed");
}

TYPED_TEST(MapCallsTest, ACallThatCannotFetchChangesNothing) {
  this->template check_failures<Unavailable>("object.missed");
}

TYPED_TEST(MapCallsTest, ACallThatMeetsALossChangesNothing) {
  this->template check_failures<DataLost>("object.missed");
}

}  // namespace
}  // namespace farheap::testing::map_calls
