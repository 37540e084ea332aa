#include "protocol/owner_label.hpp"

#include <charconv>
#include <optional>

namespace farheap::protocol {
namespace {

constexpr std::string_view kKeepersSign = " +";
constexpr std::string_view kBareSessionsSign = " -";

/// What follows the sign. Nothing if the label is not a keeper's.
std::optional<std::string_view> digits_in(std::string_view label) {
  const std::size_t digits = label.find_last_not_of("0123456789") + 1;
  if (!label.substr(0, digits).ends_with(kKeepersSign)) return std::nullopt;
  return label.substr(digits);
}

}  // namespace

std::string keepers_label(std::string_view process) {
  return std::string(process).append(kKeepersSign);
}

std::string bare_sessions_label(std::string_view process) {
  return std::string(process).append(kBareSessionsSign);
}

bool is_of_old_program(std::string_view label) {
  return !digits_in(label) && !label.ends_with(kBareSessionsSign);
}

std::string_view owner_name(const HeapRecord& record) {
  std::string_view name = record.owner_label;
  if (name.ends_with(kBareSessionsSign)) return name.substr(0, name.rfind(kBareSessionsSign));
  if (const auto digits = digits_in(name)) name.remove_suffix(kKeepersSign.size() + digits->size());
  return name;
}

Epoch kept_since(const HeapRecord& record) {
  const std::optional<std::string_view> digits = digits_in(record.owner_label);
  if (!digits) return record.owner_epoch + 1;
  Epoch since = record.owner_epoch;
  std::from_chars(digits->data(), digits->data() + digits->size(), since);
  return since;
}

void set_kept_since(HeapRecord& record, Epoch epoch) {
  if (!digits_in(record.owner_label)) return;
  record.owner_label = keepers_label(owner_name(record)) + std::to_string(epoch);
}

}  // namespace farheap::protocol
