// Two threads make a pair of calls on one container at once. Their answers, and the elements that
// are left, must be what some order of the calls' steps gives in a model. And each call, with each
// of its steps failing in turn, must do all that the model does, or throw and do nothing.
#include <fmt/ranges.h>

#include <deque>
#include <functional>

#include "containers/call_pairs.hpp"
#include "farheap/list.hpp"
#include "farheap/queue.hpp"
#include "farheap/unique_ptr.hpp"
#include "farheap/vector.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::call_pairs {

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
};
struct TextOwner {
  std::int64_t number = 0;
  std::string text;
  UniqueField<std::int64_t> payload;
};

namespace {

using namespace std::chrono_literals;

constexpr Answer kConflict = -2;

/// Places rise from the front to the back, and stay put when their numbers are moved about.
struct Model {
  struct Element {
    std::int64_t place;
    std::int64_t number;
  };
  std::deque<Element> elements;
  /// What the calls' references name. They are taken before either call starts.
  std::int64_t first = 0;
  std::int64_t last = 0;

  Numbers numbers() const {
    Numbers all;
    for (const Element& element : elements) all.push_back(element.number);
    return all;
  }
  Answer set_numbers(const Numbers& all) {
    for (std::size_t i = 0; i < all.size(); ++i) elements[i].number = all[i];
    return kDone;
  }
  std::int64_t* find(std::int64_t place) {
    const auto found = std::ranges::find(elements, place, &Element::place);
    return found == elements.end() ? nullptr : &found->number;
  }
  Answer exchange(std::int64_t place, std::int64_t number) {
    return find(place) != nullptr ? std::exchange(*find(place), number) : kNoElement;
  }
  Answer at(std::size_t index) const {
    return index < elements.size() ? elements[index].number : kNoElement;
  }
  Answer remove(std::size_t index) {
    const Answer number = at(index);
    if (number != kNoElement) elements.erase(elements.begin() + static_cast<std::int64_t>(index));
    return number;
  }
  Answer push_back(std::int64_t number) {
    elements.push_back({elements.empty() ? last + 1 : elements.back().place + 1, number});
    return kDone;
  }
};

template <class Far>
class CallPairsTest : public SmallHeapTest {
 protected:
  using T = typename Far::value_type;
  static constexpr bool kOwns = detail::HoldsClaims<T>;
  static constexpr bool kList = std::is_same_v<Far, List<T>>;
  static constexpr bool kVector = std::is_same_v<Far, Vector<T>>;

  /// Readers do not wait for a rearrangement, and so may see it half done.
  enum class Kind : std::uint8_t { kRead, kWrite, kRearrange };
  struct Call {
    const char* name;
    Kind kind;
    std::function<Answer()> real;
    Step<Model> step;
  };

  void SetUp() override {
    SmallHeapTest::SetUp();
    far_ = heap().template temporary<Far>();
    add_reads();
    add_pushes_and_pops();
    add_element_writes();
    if constexpr (kList) {
      add_list_calls();
    } else {
      add_rearrangements();
    }
    if constexpr (kVector && detail::Packed<T>) add_spans();
  }

  void check_all_pairs() {
    Partner partner;
    for_each_pair(calls_, [&](const Call& a, const Call& b) { check_pair(partner, a, b); });
    expect_nothing_leaked();
  }
  template <class Failure>
  void check_failures(const char* point) {
    int failures = 0;
    for (const Call& call : calls_) {
      for (int step = 0; !HasFailure() && check_failure<Failure>(call, point, step);) {
        ++step, ++failures;
      }
    }
    EXPECT_GT(failures, 0);
    expect_nothing_leaked();
  }

 private:
  void expect_nothing_leaked() {
    ends_.reset();
    last_position_ = {};
    far_->clear();
    heap().for_each_object([](ObjectId, std::string_view) { ADD_FAILURE() << "a payload leaked"; });
  }
  T make(std::int64_t number) {
    const MayFail setting_up(false);
    T element;
    element.number = number;
    if constexpr (!detail::Packed<T>) element.text = pattern(number, number % 50);
    if constexpr (kOwns) element.payload.reset(make_unique<std::int64_t>(heap(), number));
    return element;
  }
  // For an element that no other thread can reach.
  static Answer checked(const T& element) {
    const MayFail checking(false);
    if constexpr (!detail::Packed<T>) {
      EXPECT_EQ(element.text, pattern(element.number, element.number % 50));
    }
    if constexpr (kOwns) {
      EXPECT_TRUE(element.payload.exists() && element.payload.load() == element.number);
    }
    return element.number;
  }
  static Answer popped(const Taken<T>& element) {
    return element ? checked(*element.operator->()) : kNoElement;
  }

  template <class Real, class Modelled>
  void add(const char* name, Kind kind, Real real, Modelled modelled) {
    calls_.push_back({name, kind, as_call(real), as_step<Model>(modelled)});
  }

  void add_reads() {
    const auto front = [](Model& model) { return model.at(0); };
    const auto back = [](Model& model) { return model.at(model.elements.size() - 1); };
    add(
        "size", Kind::kRead, [this] { return static_cast<Answer>(far_->size()); },
        [](Model& model) { return std::ssize(model.elements); });
    add(
        "const front", Kind::kRead, [this] { return T(std::as_const(*far_).front()).number; },
        front);
    add("const back", Kind::kRead, [this] { return T(std::as_const(*far_).back()).number; }, back);
    add("front", Kind::kRead, [this] { return far_->front().load(&T::number); }, front);
    add("back", Kind::kRead, [this] { return far_->back().load(&T::number); }, back);
    if constexpr (!kList) {
      add(
          "at", Kind::kRead, [this] { return T(far_->at(1)).number; },
          [](Model& model) { return model.at(1); });
    }
  }

  void add_pushes_and_pops() {
    add(
        "push_back", Kind::kWrite, [this] { far_->push_back(make(101)); },
        [](Model& model) { return model.push_back(101); });
    add(
        "pop_back", Kind::kWrite, [this] { return popped(far_->pop_back()); },
        [](Model& model) { return model.remove(model.elements.size() - 1); });
    if constexpr (!kVector) {
      add(
          "push_front", Kind::kWrite, [this] { far_->push_front(make(102)); },
          [](Model& model) {
            model.elements.push_front({model.first - 1, 102});
            return kDone;
          });
      add(
          "pop_front", Kind::kWrite, [this] { return popped(far_->pop_front()); },
          [](Model& model) { return model.remove(0); });
    }
    if constexpr (!kList && detail::Packed<T>) {
      add(
          "append", Kind::kWrite,
          [this] {
            const Owned<std::array<T, 2>> both(std::array{make(103), make(104)});
            far_->append(*both.get());
          },
          [](Model& model) { return model.push_back(103), model.push_back(104); });
    }
    add(
        "clear", Kind::kWrite, [this] { far_->clear(); },
        [](Model& model) { return model.elements.clear(), kDone; });
  }

  void add_element_writes() {
    add(
        "assign", Kind::kWrite, [this] { first().store(make(105)); },
        [](Model& model) { return std::min(model.exchange(model.first, 105), kDone); });
    add(
        "update", Kind::kWrite,
        [this] { last().update([&](T& element) { element = make(element.number + 1000); }); },
        [](Model& model) {
          std::int64_t* const number = model.find(model.last);
          return number != nullptr ? (*number += 1000, kDone) : kNoElement;
        });
    add(
        "swap with a local", Kind::kWrite,
        [this] {
          Owned<T> local(make(106));
          swap(*local.get(), last());
          return checked(*local.get());
        },
        [](Model& model) { return model.exchange(model.last, 106); });
    add(
        "swap", Kind::kWrite, [this] { swap(first(), last()); },
        [](Model& model) {
          if (model.find(model.first) == nullptr || model.find(model.last) == nullptr)
            return kNoElement;
          std::swap(*model.find(model.first), *model.find(model.last));
          return kDone;
        });
  }

  void add_list_calls() {
    add(
        "remove_if", Kind::kWrite,
        [this] { far_->remove_if([](const T& element) { return element.number % 2 != 0; }); },
        [](Model& model, std::int64_t& cursor) -> std::optional<Answer> {
          const auto next =
              std::ranges::upper_bound(model.elements, cursor, {}, &Model::Element::place);
          if (next == model.elements.end()) return kDone;
          cursor = next->place;
          if (next->number % 2 != 0) model.elements.erase(next);
          return std::nullopt;
        });
    add(
        "erase", Kind::kWrite, [this] { far_->erase(last_position_); },
        [](Model& model) {
          const auto is_last = [&](const Model::Element& each) { return each.place == model.last; };
          return std::erase_if(model.elements, is_last) != 0 ? kDone : kNoElement;
        });
  }

  void add_rearrangements() {
    add(
        "sort", Kind::kRearrange,
        [this] { far_->sort([](const T& a, const T& b) { return a.number > b.number; }); },
        [](Model& model) {
          Numbers all = model.numbers();
          std::ranges::sort(all, std::greater());
          return model.set_numbers(all);
        });
    add(
        "rearrange", Kind::kRearrange,
        [this] { far_->rearrange([](auto all) { std::reverse(all.begin(), all.end()); }); },
        [](Model& model) {
          Numbers all = model.numbers();
          std::ranges::reverse(all);
          return model.set_numbers(all);
        });
  }

  // Each takes as many steps as its elements lie in pieces, so these two stay within one piece.
  void add_spans() {
    const auto renew = [this](std::span<T> span) { span[0] = make(span[0].number + 2000); };
    add(
        "update_chunks", Kind::kWrite, [this, renew] { far_->update_chunks({0, 1}, renew); },
        [](Model& model) {
          return model.elements.empty() ? kNoElement : (model.elements[0].number += 2000, kDone);
        });
    add(
        "write", Kind::kWrite,
        [this] {
          const Owned<T> element(make(107));
          far_->write(1, {&*element.get(), 1});
        },
        [](Model& model) {
          return model.elements.size() < 2 ? kNoElement : (model.elements[1].number = 107, kDone);
        });
  }

  // The elements may be staged, resident or remote.
  Model refill(std::uint64_t size) {
    far_->clear();
    Model model;
    while (model.elements.size() < size) {
      const auto number = static_cast<std::int64_t>(1 + dice_.below(99));
      model.push_back(number);
      far_->push_back(make(number));
    }
    model.first = model.elements.front().place;
    model.last = model.elements.back().place;
    ends_.emplace(*far_);
    last_position_ = std::prev(far_->end());
    if (dice_.one_in(2)) static_cast<void>(*far_->begin());
    if (dice_.one_in(50)) evict_last();
    return model;
  }

  void evict_last() {
    if constexpr (kList) {
      far_->evict(last_position_);
    } else {
      far_->evict(far_->size() - 1);
    }
  }
  // Each stands for the temporary of an expression that the other call may overtake.
  struct Ends {
    explicit Ends(Far& far) : first(far.front()), last(far.back()) {}

    typename Far::reference first;
    typename Far::reference last;
  };
  typename Far::reference&& first() { return std::move(ends_->first); }
  typename Far::reference&& last() { return std::move(ends_->last); }

  static Answer answer_of(const Call& call) {
    try {
      return call.real();
    } catch (const std::out_of_range&) {
      return kNoElement;
    } catch (const NotFound&) {
      return kNoElement;
    } catch (const UsageError&) {
      return kConflict;
    }
  }

  Numbers contents() {
    Numbers all;
    for (const T& element : far_->scan()) all.push_back(checked(element));
    EXPECT_EQ(far_->size(), all.size());
    return all;
  }

  // False if the call has fewer steps than that.
  template <class Failure>
  bool check_failure(const Call& call, const char* point, int step) {
    far_->clear();
    far_ = heap().template root<Far>(std::to_string(++roots_));
    Model model = refill(4);
    heap().flush();
    for (const ObjectSpace& space : {far_->space(), heap().objects()}) {
      for (ObjectScan scan = space.scan(/*keys_only=*/true); scan.next();) space.evict(scan.key());
    }
    const FailedCall failed = fail_at<Failure>(point, step, [&] { return answer_of(call); });
    SCOPED_TRACE(fmt::format("{} on {}, at step {}", call.name, model.numbers(), step));
    Numbers found = contents();
    if (failed.answer) {
      EXPECT_EQ(failed.answer, run_to_end(call.step, model));
    } else if (std::string_view(call.name) == "remove_if") {  // It is a loop of erasures.
      for (std::int64_t cursor = kNotStarted;
           model.numbers() != found && !call.step(model, cursor);) {
      }
    }
    Numbers expected = model.numbers();
    if (!failed.answer && std::string_view(call.name) == "sort") {  // It may leave any order.
      for (Numbers* numbers : {&found, &expected}) std::ranges::sort(*numbers);
    }
    EXPECT_EQ(found, expected) << (failed.answer ? "it returned" : "it threw");
    return failed.has_reached_step;
  }

  void check_pair(Partner& partner, const Call& a, const Call& b) {
    if (std::minmax(a.kind, b.kind).first == Kind::kRead &&
        std::max(a.kind, b.kind) == Kind::kRearrange) {
      return;
    }
    Progress<Model> start{refill(1 + dice_.below(4))};
    const auto began = std::chrono::steady_clock::now();
    const Answers answers =
        partner.call_both(dice_, [&](std::size_t i) { return answer_of(i == 0 ? a : b); });

    const Outcome outcome{answers, contents()};
    for (const std::size_t i : {0, 1}) {
      // A span whose thread has lost its core for this long is overtaken, and changes nothing.
      if (answers[i] == kConflict && std::chrono::steady_clock::now() - began >= 250ms) {
        start.answers[i] = kConflict;
      }
    }
    EXPECT_TRUE(can_reach<Model>(outcome, {&a.step, &b.step}, start))
        << fmt::format("on {}, {} gave {} and {} gave {}, which left {}", start.model.numbers(),
                       a.name, *answers[0], b.name, *answers[1], outcome.numbers);
  }

  Dice dice_{1};
  std::optional<Far> far_;
  std::optional<Ends> ends_;
  typename Far::iterator last_position_;
  std::vector<Call> calls_;
  int roots_ = 0;
};

using Paired = ::testing::Types<Vector<Plain>, Vector<Owner>, Vector<TextOwner>, Queue<Plain>,
                                Queue<Owner>, Queue<Text>, List<Text>, List<Owner>>;
TYPED_TEST_SUITE(CallPairsTest, Paired);

TYPED_TEST(CallPairsTest, ActAsIfOneStepCameAtATime) { this->check_all_pairs(); }

TYPED_TEST(CallPairsTest, ACallThatFindsThePoolFullChangesNothing) {
  this->template check_failures<PoolFull>("credit.needed");
}

TYPED_TEST(CallPairsTest, ACallThatCannotFetchChangesNothing) {
  this->template check_failures<Unavailable>("object.missed");
}

TYPED_TEST(CallPairsTest, ACallThatMeetsALossChangesNothing) {
  this->template check_failures<DataLost>("object.missed");
}

}  // namespace
}  // namespace farheap::testing::call_pairs
