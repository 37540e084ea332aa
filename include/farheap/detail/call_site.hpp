// What an operator can learn of its caller, through an argument that the caller converts.
#pragma once

#include <concepts>
#include <string_view>
#include <type_traits>
#include <utility>

/// The default argument that makes a `Site` from the caller's file. Clang and GCC 12 each take the
/// other's form for the file of the declaration.
#ifdef __clang__
#define FARHEAP_CALLER(Site) Site()
#else
#define FARHEAP_CALLER(Site) __builtin_FILE()
#endif

namespace farheap::detail {

struct CallSite {
  // NOLINTNEXTLINE(google-explicit-constructor)
  consteval CallSite(const char* file = __builtin_FILE()) {
    const std::string_view path = file;
    const std::string_view folder = path.substr(0, path.rfind('/') + 1);
    is_library = folder.ends_with("/bits/") || path.ends_with("/ranges") ||
                 path.ends_with("/type_traits") || folder.ends_with("farheap/detail/");
  }

  /// Whether it is in the standard library or this one.
  bool is_library = false;
};

/// It has no definition, so a constant expression that calls it is an error that shows the call.
void refused(const char* advice);

/// `std::invoke` applies a pointer to a member through `*`, and no loop takes its result there.
struct OnlyInInvoke {
  // NOLINTNEXTLINE(google-explicit-constructor)
  consteval OnlyInInvoke(const char* file = __builtin_FILE()) {
    if (!CallSite(file).is_library) {
      refused("Read one field with x.load(&T::field), or name the element: `auto&& x = *it`");
    }
  }
};

class Expression;

/// Whether the stand-in that has this is known to be no temporary: it has outlived the expression
/// that made it, or was made from another.
class Naming {
 public:
  /// With no expression, it is never known.
  [[gnu::always_inline]] inline explicit Naming(const Expression* made_in);
  Naming(const Naming& /*other*/) : is_named_(true) {}
  Naming& operator=(const Naming&) = delete;
  [[gnu::always_inline]] inline ~Naming();

  bool is_named() const { return is_named_; }

 private:
  friend Expression;

  const Expression* made_in_ = nullptr;
  bool is_named_ = false;
};

/// A temporary argument, so it ends with the caller's full expression, just after a temporary
/// result would.
class Expression {
 public:
  Expression() = default;
  Expression(const Expression&) = delete;
  Expression& operator=(const Expression&) = delete;
  [[gnu::always_inline]] ~Expression() {
    if (result_ == nullptr) return;
    result_->made_in_ = nullptr;
    result_->is_named_ = true;
  }

 private:
  friend Naming;

  mutable Naming* result_ = nullptr;
};

Naming::Naming(const Expression* made_in) : made_in_(made_in) {
  if (made_in_ != nullptr) made_in_->result_ = this;
}

Naming::~Naming() {
  if (made_in_ != nullptr) made_in_->result_ = nullptr;
}

// These two only point to their `Expression`, whose address is given out. With it as a member, the
// index or iterator could not stay in registers.

/// The argument of `[]`.
template <class Number>
struct Subscript {
  // NOLINTBEGIN(google-explicit-constructor)
  Subscript(Number number, const Expression& in = {}) : value(number), call(&in) {}
  template <std::convertible_to<Number> Class>
    requires(!std::is_scalar_v<std::remove_reference_t<Class>>)
  Subscript(Class&& number, const Expression& in = {})
      : value(static_cast<Number>(std::forward<Class>(number))), call(&in) {}
  // NOLINTEND(google-explicit-constructor)

  Number value;
  const Expression* call;
};

/// The argument of `*`. The standard library's adaptors return the result as a temporary of their
/// callers', so the end of their expressions says nothing, and `call` is null.
template <class Iterator>
struct Dereferenced {
  // NOLINTNEXTLINE(google-explicit-constructor)
  Dereferenced(const Iterator& at, CallSite site = FARHEAP_CALLER(CallSite),
               const Expression& in = {})
      : iterator(&at), call(site.is_library ? nullptr : &in) {}

  const Iterator* iterator;
  const Expression* call;
};

}  // namespace farheap::detail
