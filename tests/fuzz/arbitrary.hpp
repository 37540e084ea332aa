// Builds any wire message from a fuzzer's bytes. Every input is then well-formed, and numbers lean
// to the small and the extreme, so the fuzzer spends its time behind the decoder.
#pragma once

#include <array>
#include <deque>
#include <limits>
#include <map>
#include <set>

#include "fuzzer.hpp"
#include "protocol/heap_record.hpp"
#include "protocol/numbered_fields.hpp"
#include "protocol/wire.hpp"

namespace farheap {

/// The views in a message last as long as this does.
class Arbitrary {
 public:
  explicit Arbitrary(std::string_view input) : choices_(choices_from(input)) {}

  bool exhausted() { return choices_.remaining_bytes() == 0; }
  std::size_t below(std::size_t bound) {
    return choices_.ConsumeIntegralInRange<std::size_t>(0, bound - 1);
  }
  std::string_view keep(std::string bytes) { return kept_.emplace_back(std::move(bytes)); }

  template <class T>
  T make() {
    T value{};
    fill(value);
    return value;
  }

 private:
  template <std::integral T>
  void fill(T& value) {
    const std::size_t kind = below(16);
    if (kind < 12) {
      value = static_cast<T>(kind % 6);
    } else if (kind == 12) {
      value = std::numeric_limits<T>::max() - static_cast<T>(below(2));
    } else if (kind == 13) {
      value = static_cast<T>(below(256));
    } else {
      value = choices_.ConsumeIntegral<T>();
    }
  }
  void fill(bool& value) { value = choices_.ConsumeBool(); }
  void fill(double& value) {
    value = std::bit_cast<double>(choices_.ConsumeIntegral<std::uint64_t>());
  }
  template <class T>
    requires std::is_enum_v<T>
  void fill(T& value) {
    if constexpr (requires { T::kLast; }) {
      value = static_cast<T>(below(static_cast<std::size_t>(T::kLast) + 1));
    } else {
      value = static_cast<T>(make<std::underlying_type_t<T>>());
    }
  }
  void fill(std::string& text) {
    text = choices_.ConsumeBytesAsString(below(4) == 3 ? below(256) : below(9));
  }
  void fill(std::string_view& text) { text = keep(make<std::string>()); }
  template <class T>
  void fill(std::vector<T>& items) {
    items.resize(below(6));
    for (T& item : items) fill(item);
  }
  template <class K, class V>
  void fill(std::map<K, V>& items) {
    for (std::size_t left = below(6); left > 0; --left) fill(items[make<K>()]);
  }
  template <class T, std::size_t N>
  void fill(std::array<T, N>& items) {
    for (T& item : items) fill(item);
  }
  template <class T>
  void fill(std::optional<T>& value) {
    if (make<bool>()) value = make<T>();
  }
  template <class... T>
  void fill(std::variant<T...>& value) {
    std::size_t index = below(sizeof...(T));
    (void)((index-- == 0 && (value = make<T>(), true)) || ...);
  }
  void fill(protocol::OustedCopy& copy) {
    using enum protocol::CopyPhase;
    constexpr std::array kPhases{kOusted,      kRolledBack, kReturned,
                                 kRollingBack, kReleased,   kRecalled};
    fill(copy.server);
    fill(copy.since);
    fill(copy.until);
    copy.phase = kPhases.at(below(kPhases.size()));
    if (copy.phase == kRollingBack || (copy.phase == kRolledBack && make<bool>()))
      copy.cutoff = make<protocol::Version>();
  }
  template <protocol::HasFields T>
  void fill(T& message) {
    std::apply([&](auto&... field) { (this->fill(field), ...); }, message.fields());
  }
  template <protocol::HasNumberedFields T>
  void fill(T& message) {
    std::apply([&](auto... field) { (this->fill(field.value), ...); }, message.numbered_fields());
  }
  template <class T>
  void fill(std::set<T>& items) {
    for (std::size_t left = below(6); left > 0; --left) items.insert(make<T>());
  }

  FuzzedDataProvider choices_;
  std::deque<std::string> kept_;
};

}  // namespace farheap
