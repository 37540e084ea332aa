// Vector, Queue and List, beside std::vector, std::deque and std::list. Objects of 8 bytes are
// integers, which the first two pack into chunks. Larger ones are strings.
#include <deque>
#include <list>

#include "farheap/list.hpp"
#include "farheap/queue.hpp"
#include "farheap/vector.hpp"
#include "scenarios/features/sheet.hpp"

namespace farheap::bench {
namespace {

template <class T>
class SequenceRows {
 public:
  SequenceRows(Sheet& sheet, T value) : sheet_(sheet), value_(std::move(value)) {}

  void time_vector() {
    auto far = open<Vector<T>>();
    std::vector<T> near;
    const auto load = [&](std::size_t i) { is_value(std::as_const(far)[i]); };
    time_push_and_iterate(far, near);
    sheet_.repeated("load", load, [&](std::size_t i) { is_value(T(near[i])); });
    sheet_.repeated(
        "store", [&](std::size_t i) { far[i] = value_; }, [&](std::size_t i) { near[i] = value_; });
    if constexpr (std::is_integral_v<T>) {
      const auto by_chunks = [&] {
        far.for_each_chunk([&](std::span<const T> part) { count_all(part); });
      };
      sheet_.whole("for_each_chunk", by_chunks, [&] { count_all(near); });
      reopen(far);
      sheet_.streaming("for_each_chunk", by_chunks);
    }
    reopen(far);
    sheet_.fetching("load", load);
    time_remote_iteration(far);
    time_pop_back(far, near);
    sheet_.whole(
        "resize", [&] { far.resize(count_, value_); }, [&] { near.resize(count_, value_); });
    sheet_.whole("clear", [&] { far.clear(); }, [&] { near.clear(); });
  }

  template <class Far, class Near>
  void time_double_ended() {
    auto far = open<Far>();
    Near near;
    time_push_and_iterate(far, near);
    time_remote_iteration(far);
    time_pop_back(far, near);
    sheet_.once(
        "push_front", [&](std::size_t) { far.push_front(value_); },
        sheet_.locked([&](std::size_t) { near.push_front(value_); }));
    sheet_.once(
        "pop_front", [&](std::size_t) { is_value(far.pop_front().value_or(T{})); },
        sheet_.locked([&](std::size_t) { is_value(near.front()), near.pop_front(); }));
    if constexpr (std::is_same_v<Far, List<T>>) time_list_middle(far, near);
  }

 private:
  void time_push_and_iterate(auto& far, auto& near) {
    sheet_.once(
        "push_back", [&](std::size_t) { far.push_back(value_); },
        sheet_.locked([&](std::size_t) { near.push_back(value_); }));
    sheet_.heap().flush();
    sheet_.whole("iterate", [&] { iterate(far); }, [&] { iterate(near); });
  }
  void time_remote_iteration(auto& far) {
    reopen(far);
    sheet_.streaming("iterate backwards", [&] {
      iterate(std::ranges::subrange(std::as_const(far).rbegin(), std::as_const(far).rend()));
    });
    reopen(far);
    sheet_.streaming("iterate", [&] { iterate(far); });
  }
  void time_pop_back(auto& far, auto& near) {
    sheet_.once(
        "pop_back", [&](std::size_t) { is_value(far.pop_back().value_or(T{})); },
        sheet_.locked([&](std::size_t) { is_value(near.back()), near.pop_back(); }));
  }
  void time_list_middle(List<T>& far, std::list<T>& near) {
    far.push_back(value_);
    std::vector<typename List<T>::iterator> far_at(count_);
    std::vector<typename std::list<T>::iterator> near_at(count_);
    const auto last = far.push_back(value_);
    sheet_.once(
        "insert", [&](std::size_t i) { far_at[i] = far.insert(last, value_); },
        sheet_.locked([&](std::size_t i) { near_at[i] = near.insert(near.end(), value_); }));
    sheet_.once(
        "erase", [&](std::size_t i) { far.erase(far_at[i]); },
        sheet_.locked([&](std::size_t i) { near.erase(near_at[i]); }));
    sheet_.expect(far.size() == 2);
  }

  template <class Far>
  Far open() {
    return sheet_.heap().template root<Far>("sequence");
  }
  template <class Far>
  void reopen(Far& far) {
    sheet_.reopen();
    far = open<Far>();
  }
  void is_value(const T& value) {
    if constexpr (std::is_integral_v<T>) {
      sheet_.expect(value == value_);
    } else {
      sheet_.expect(value.size() == value_.size() && value.front() == value_.front());
    }
  }
  void iterate(const auto& values) {
    std::size_t seen = 0;
    for (const T& value : values) is_value(value), ++seen;
    sheet_.expect(seen == count_);
  }
  void count_all(std::span<const T> values) {
    sheet_.expect(std::cmp_equal(std::ranges::count(values, value_), values.size()));
  }

  Sheet& sheet_;
  T value_;
  std::size_t count_ = sheet_.subject().objects;
};

template <class T>
void time_each(Sheet& sheet, const Subject& subject, const T& value) {
  Subject packed = subject;
  packed.packed = std::is_integral_v<T>;
  if (packed.packed) packed.objects *= 20;
  sheet.begin(packed.named("Vector", "std::vector"));
  SequenceRows(sheet, value).time_vector();
  sheet.begin(packed.named("Queue", "std::deque"));
  SequenceRows(sheet, value).template time_double_ended<Queue<T>, std::deque<T>>();
  sheet.begin(subject.named("List", "std::list"));
  SequenceRows(sheet, value).template time_double_ended<List<T>, std::list<T>>();
}

}  // namespace

void time_sequences(Sheet& sheet, const Subject& subject) {
  if (subject.object_bytes == sizeof(std::uint64_t)) {
    time_each<std::uint64_t>(sheet, subject, 7);
  } else {
    time_each(sheet, subject, std::string(subject.object_bytes, 'v'));
  }
}

}  // namespace farheap::bench
