// A borrowed callable, for callbacks that end before the call that takes them returns.
#pragma once

#include <memory>
#include <type_traits>
#include <utility>

namespace farheap {

template <class Signature>
class FunctionRef;

template <class Result, class... Args>
class FunctionRef<Result(Args...)> {
 public:
  template <class F>
    requires(!std::is_same_v<std::remove_cvref_t<F>, FunctionRef> &&
             std::is_invocable_r_v<Result, F&, Args...>)
  FunctionRef(F&& callable)  // NOLINT(google-explicit-constructor,*-missing-std-forward)
      : callable_(const_cast<void*>(static_cast<const void*>(std::addressof(callable)))),
        // NOLINTNEXTLINE(performance-unnecessary-value-param): the signature decides that.
        call_([](void* target, Args... args) -> Result {
          return (*static_cast<std::remove_reference_t<F>*>(target))(std::forward<Args>(args)...);
        }) {}

  Result operator()(Args... args) const { return call_(callable_, std::forward<Args>(args)...); }

 private:
  void* callable_;
  Result (*call_)(void*, Args...);
};

}  // namespace farheap
