#include "protocol/owner_label.hpp"

#include <charconv>
#include <optional>

namespace farheap::protocol {
namespace {

constexpr std::string_view kKeepersSign = " +";
constexpr std::string_view kBareSessionsSign = " -";
constexpr std::string_view kWidthSign = " ~";
constexpr std::string_view kSiteSign = " @";
constexpr std::string_view kLifelineSign = " !";

/// What follows the sign. Nothing if the label is not a keeper's.
std::optional<std::string_view> digits_in(std::string_view label) {
  const std::size_t digits = label.find_last_not_of("0123456789") + 1;
  if (!label.substr(0, digits).ends_with(kKeepersSign)) return std::nullopt;
  return label.substr(digits);
}

/// All before the keeper's or the bare session's sign.
std::string_view process_in(std::string_view label) {
  if (label.ends_with(kBareSessionsSign)) return label.substr(0, label.rfind(kBareSessionsSign));
  if (const auto digits = digits_in(label))
    label.remove_suffix(kKeepersSign.size() + digits->size());
  return label;
}

std::string_view name_and_site_in(std::string_view label) {
  std::string_view process = process_in(label);
  if (process.ends_with(kLifelineSign)) process.remove_suffix(kLifelineSign.size());
  return process;
}

std::string_view name_and_width_in(std::string_view label) {
  const std::string_view all = name_and_site_in(label);
  return all.substr(0, all.rfind(kSiteSign));
}

}  // namespace

std::string keepers_label(std::string_view process) {
  return std::string(process).append(kKeepersSign);
}

std::string label_for(const OpenHeap& request) {
  std::string label = request.label;
  if (request.read_width != 0) label.append(kWidthSign).append(std::to_string(request.read_width));
  if (!request.site.empty()) label.append(kSiteSign).append(request.site);
  return label.append(request.is_keeper ? kKeepersSign : kBareSessionsSign);
}

std::string_view owner_name(const HeapRecord& record) {
  const std::string_view both = name_and_width_in(record.owner_label);
  return both.substr(0, both.rfind(kWidthSign));
}

std::uint32_t asked_read_width(const HeapRecord& record) {
  const std::string_view both = name_and_width_in(record.owner_label);
  std::uint32_t width = 0;
  if (const std::size_t sign = both.rfind(kWidthSign); sign != std::string_view::npos)
    std::from_chars(both.data() + sign + kWidthSign.size(), both.data() + both.size(), width);
  return width;
}

std::string_view owner_site(const HeapRecord& record) {
  const std::string_view both = name_and_site_in(record.owner_label);
  const std::size_t sign = both.rfind(kSiteSign);
  return sign == std::string_view::npos ? "" : both.substr(sign + kSiteSign.size());
}

bool has_lifeline(const HeapRecord& record) {
  return process_in(record.owner_label).ends_with(kLifelineSign);
}

void set_has_lifeline(HeapRecord& record, bool has) {
  const std::size_t start = name_and_site_in(record.owner_label).size();
  const std::size_t end = process_in(record.owner_label).size();
  record.owner_label.replace(start, end - start, has ? kLifelineSign : "");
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
  record.owner_label = keepers_label(process_in(record.owner_label)) + std::to_string(epoch);
}

}  // namespace farheap::protocol
