// What fields.hpp must spell out once for each number of fields, since C++20 can expand neither
// empty braces nor a structured binding from a pack.
#pragma once

#include <cstddef>
#include <type_traits>

#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Waddress-of-packed-member"
#pragma GCC diagnostic ignored "-Wmissing-field-initializers"
#pragma GCC diagnostic ignored "-Wmissing-braces"
#pragma GCC diagnostic ignored "-Wignored-attributes"

namespace farheap::detail {

inline constexpr std::size_t kMaxFields = 64;

template <class... Types>
struct TypeList {};

/// - `kTakes<T, Next...>` is whether `T` can be initialised from `N` pairs of empty braces,
/// followed
///   by one of each of `Next`.
/// - `initialise<T>(next)` does that with one more initialiser.
/// - `bind(value, visit)` calls `visit(TypeList<Fields...>, addressable, pointers...)` for a struct
///   of exactly `N` fields. If it has bit-fields, `addressable` is false, the pointers are to
///   const, and those of the bit-fields are to copies.
template <std::size_t N>
struct Arity;

template <>
struct Arity<0> {
  template <class T, class... Next>
  static constexpr bool kTakes = requires { T{Next{}...}; };

  template <class T>
  static constexpr void initialise(auto next) {
    static_cast<void>(T{next});
  }

  static constexpr decltype(auto) bind(auto& /*value*/, auto&& visit) {
    return visit(TypeList<>{}, std::true_type{});
  }
};

template <class Types>
constexpr decltype(auto) visit_copies(auto& visit, const auto&... fields) {
  return visit(Types{}, std::false_type{}, __builtin_addressof(fields)...);
}

// clang-format off
// NOLINTBEGIN(*-macro-usage, *-macro-parentheses)
#define FARHEAP_LIST_1(F) F(0)
#define FARHEAP_LIST_2(F) FARHEAP_LIST_1(F), F(1)
#define FARHEAP_LIST_3(F) FARHEAP_LIST_2(F), F(2)
#define FARHEAP_LIST_4(F) FARHEAP_LIST_3(F), F(3)
#define FARHEAP_LIST_5(F) FARHEAP_LIST_4(F), F(4)
#define FARHEAP_LIST_6(F) FARHEAP_LIST_5(F), F(5)
#define FARHEAP_LIST_7(F) FARHEAP_LIST_6(F), F(6)
#define FARHEAP_LIST_8(F) FARHEAP_LIST_7(F), F(7)
#define FARHEAP_LIST_9(F) FARHEAP_LIST_8(F), F(8)
#define FARHEAP_LIST_10(F) FARHEAP_LIST_9(F), F(9)
#define FARHEAP_LIST_11(F) FARHEAP_LIST_10(F), F(10)
#define FARHEAP_LIST_12(F) FARHEAP_LIST_11(F), F(11)
#define FARHEAP_LIST_13(F) FARHEAP_LIST_12(F), F(12)
#define FARHEAP_LIST_14(F) FARHEAP_LIST_13(F), F(13)
#define FARHEAP_LIST_15(F) FARHEAP_LIST_14(F), F(14)
#define FARHEAP_LIST_16(F) FARHEAP_LIST_15(F), F(15)
#define FARHEAP_LIST_17(F) FARHEAP_LIST_16(F), F(16)
#define FARHEAP_LIST_18(F) FARHEAP_LIST_17(F), F(17)
#define FARHEAP_LIST_19(F) FARHEAP_LIST_18(F), F(18)
#define FARHEAP_LIST_20(F) FARHEAP_LIST_19(F), F(19)
#define FARHEAP_LIST_21(F) FARHEAP_LIST_20(F), F(20)
#define FARHEAP_LIST_22(F) FARHEAP_LIST_21(F), F(21)
#define FARHEAP_LIST_23(F) FARHEAP_LIST_22(F), F(22)
#define FARHEAP_LIST_24(F) FARHEAP_LIST_23(F), F(23)
#define FARHEAP_LIST_25(F) FARHEAP_LIST_24(F), F(24)
#define FARHEAP_LIST_26(F) FARHEAP_LIST_25(F), F(25)
#define FARHEAP_LIST_27(F) FARHEAP_LIST_26(F), F(26)
#define FARHEAP_LIST_28(F) FARHEAP_LIST_27(F), F(27)
#define FARHEAP_LIST_29(F) FARHEAP_LIST_28(F), F(28)
#define FARHEAP_LIST_30(F) FARHEAP_LIST_29(F), F(29)
#define FARHEAP_LIST_31(F) FARHEAP_LIST_30(F), F(30)
#define FARHEAP_LIST_32(F) FARHEAP_LIST_31(F), F(31)
#define FARHEAP_LIST_33(F) FARHEAP_LIST_32(F), F(32)
#define FARHEAP_LIST_34(F) FARHEAP_LIST_33(F), F(33)
#define FARHEAP_LIST_35(F) FARHEAP_LIST_34(F), F(34)
#define FARHEAP_LIST_36(F) FARHEAP_LIST_35(F), F(35)
#define FARHEAP_LIST_37(F) FARHEAP_LIST_36(F), F(36)
#define FARHEAP_LIST_38(F) FARHEAP_LIST_37(F), F(37)
#define FARHEAP_LIST_39(F) FARHEAP_LIST_38(F), F(38)
#define FARHEAP_LIST_40(F) FARHEAP_LIST_39(F), F(39)
#define FARHEAP_LIST_41(F) FARHEAP_LIST_40(F), F(40)
#define FARHEAP_LIST_42(F) FARHEAP_LIST_41(F), F(41)
#define FARHEAP_LIST_43(F) FARHEAP_LIST_42(F), F(42)
#define FARHEAP_LIST_44(F) FARHEAP_LIST_43(F), F(43)
#define FARHEAP_LIST_45(F) FARHEAP_LIST_44(F), F(44)
#define FARHEAP_LIST_46(F) FARHEAP_LIST_45(F), F(45)
#define FARHEAP_LIST_47(F) FARHEAP_LIST_46(F), F(46)
#define FARHEAP_LIST_48(F) FARHEAP_LIST_47(F), F(47)
#define FARHEAP_LIST_49(F) FARHEAP_LIST_48(F), F(48)
#define FARHEAP_LIST_50(F) FARHEAP_LIST_49(F), F(49)
#define FARHEAP_LIST_51(F) FARHEAP_LIST_50(F), F(50)
#define FARHEAP_LIST_52(F) FARHEAP_LIST_51(F), F(51)
#define FARHEAP_LIST_53(F) FARHEAP_LIST_52(F), F(52)
#define FARHEAP_LIST_54(F) FARHEAP_LIST_53(F), F(53)
#define FARHEAP_LIST_55(F) FARHEAP_LIST_54(F), F(54)
#define FARHEAP_LIST_56(F) FARHEAP_LIST_55(F), F(55)
#define FARHEAP_LIST_57(F) FARHEAP_LIST_56(F), F(56)
#define FARHEAP_LIST_58(F) FARHEAP_LIST_57(F), F(57)
#define FARHEAP_LIST_59(F) FARHEAP_LIST_58(F), F(58)
#define FARHEAP_LIST_60(F) FARHEAP_LIST_59(F), F(59)
#define FARHEAP_LIST_61(F) FARHEAP_LIST_60(F), F(60)
#define FARHEAP_LIST_62(F) FARHEAP_LIST_61(F), F(61)
#define FARHEAP_LIST_63(F) FARHEAP_LIST_62(F), F(62)
#define FARHEAP_LIST_64(F) FARHEAP_LIST_63(F), F(63)

#define FARHEAP_BRACES(i) {}
#define FARHEAP_NAME(i) field##i
#define FARHEAP_TYPE(i) decltype(field##i)
#define FARHEAP_ADDRESS(i) __builtin_addressof(field##i)

#define FARHEAP_ARITY(N)                                                                   \
  template <>                                                                              \
  struct Arity<N> {                                                                        \
    template <class T, class... Next>                                                      \
    static constexpr bool kTakes =                                                         \
        requires { T{FARHEAP_LIST_##N(FARHEAP_BRACES), Next{}...}; };                      \
                                                                                           \
    template <class T>                                                                     \
    static constexpr void initialise(auto next) {                                          \
      static_cast<void>(T{FARHEAP_LIST_##N(FARHEAP_BRACES), next});                        \
    }                                                                                      \
                                                                                           \
    static constexpr decltype(auto) bind(auto& value, auto&& visit) {                      \
      auto& [FARHEAP_LIST_##N(FARHEAP_NAME)] = value;                                      \
      using Types = TypeList<FARHEAP_LIST_##N(FARHEAP_TYPE)>;                              \
      if constexpr (requires { take_pointers(FARHEAP_LIST_##N(FARHEAP_ADDRESS)); }) {      \
        return visit(Types{}, std::true_type{}, FARHEAP_LIST_##N(FARHEAP_ADDRESS));        \
      } else {                                                                             \
        return visit_copies<Types>(visit, FARHEAP_LIST_##N(FARHEAP_NAME));                 \
      }                                                                                    \
    }                                                                                      \
  };

template <class... Fields>
void take_pointers(Fields*... fields);

FARHEAP_ARITY(1) FARHEAP_ARITY(2) FARHEAP_ARITY(3) FARHEAP_ARITY(4)
FARHEAP_ARITY(5) FARHEAP_ARITY(6) FARHEAP_ARITY(7) FARHEAP_ARITY(8)
FARHEAP_ARITY(9) FARHEAP_ARITY(10) FARHEAP_ARITY(11) FARHEAP_ARITY(12)
FARHEAP_ARITY(13) FARHEAP_ARITY(14) FARHEAP_ARITY(15) FARHEAP_ARITY(16)
FARHEAP_ARITY(17) FARHEAP_ARITY(18) FARHEAP_ARITY(19) FARHEAP_ARITY(20)
FARHEAP_ARITY(21) FARHEAP_ARITY(22) FARHEAP_ARITY(23) FARHEAP_ARITY(24)
FARHEAP_ARITY(25) FARHEAP_ARITY(26) FARHEAP_ARITY(27) FARHEAP_ARITY(28)
FARHEAP_ARITY(29) FARHEAP_ARITY(30) FARHEAP_ARITY(31) FARHEAP_ARITY(32)
FARHEAP_ARITY(33) FARHEAP_ARITY(34) FARHEAP_ARITY(35) FARHEAP_ARITY(36)
FARHEAP_ARITY(37) FARHEAP_ARITY(38) FARHEAP_ARITY(39) FARHEAP_ARITY(40)
FARHEAP_ARITY(41) FARHEAP_ARITY(42) FARHEAP_ARITY(43) FARHEAP_ARITY(44)
FARHEAP_ARITY(45) FARHEAP_ARITY(46) FARHEAP_ARITY(47) FARHEAP_ARITY(48)
FARHEAP_ARITY(49) FARHEAP_ARITY(50) FARHEAP_ARITY(51) FARHEAP_ARITY(52)
FARHEAP_ARITY(53) FARHEAP_ARITY(54) FARHEAP_ARITY(55) FARHEAP_ARITY(56)
FARHEAP_ARITY(57) FARHEAP_ARITY(58) FARHEAP_ARITY(59) FARHEAP_ARITY(60)
FARHEAP_ARITY(61) FARHEAP_ARITY(62) FARHEAP_ARITY(63) FARHEAP_ARITY(64)

#undef FARHEAP_ARITY
#undef FARHEAP_ADDRESS
#undef FARHEAP_TYPE
#undef FARHEAP_NAME
#undef FARHEAP_BRACES
// NOLINTEND(*-macro-usage, *-macro-parentheses)
// clang-format on

}  // namespace farheap::detail

#pragma GCC diagnostic pop
