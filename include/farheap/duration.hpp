// Lengths of time that a program passes to farheap.
#pragma once

#include <chrono>
#include <type_traits>

namespace farheap {

/// A `std::chrono` duration to which coarser ones convert without overflow: one that is too long,
/// such as `std::chrono::hours::max()`, becomes the longest that there is.
template <class Unit>
class Saturating : public Unit {
 public:
  constexpr Saturating() : Unit(Unit::zero()) {}
  constexpr explicit Saturating(typename Unit::rep count) : Unit(count) {}
  template <class Rep, class Period>
    requires std::is_convertible_v<std::chrono::duration<Rep, Period>, Unit>
  // NOLINTNEXTLINE(google-explicit-constructor)
  constexpr Saturating(const std::chrono::duration<Rep, Period>& time) : Unit(limit(time)) {}

 private:
  static constexpr Unit limit(const auto& time) {
    const std::chrono::duration<long double, typename Unit::period> wide = time;
    if (wide >= Unit::max()) return Unit::max();
    if (wide <= Unit::min()) return Unit::min();
    return time;
  }
};

using Milliseconds = Saturating<std::chrono::milliseconds>;

namespace detail {

/// The same for a point in time.
template <class To, class Unit>
constexpr To saturated(const std::chrono::time_point<typename To::clock, Unit>& time) {
  const typename To::duration since_epoch =
      Saturating<typename To::duration>(time.time_since_epoch());
  return To(since_epoch);
}

}  // namespace detail
}  // namespace farheap
