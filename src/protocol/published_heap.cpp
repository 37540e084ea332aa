#include "protocol/published_heap.hpp"

#include <fmt/core.h>

#include <charconv>
#include <system_error>

#include "protocol/owner_label.hpp"

namespace farheap::protocol {
namespace {

constexpr std::string_view kReadersLabel = "its readers, at width ";

std::optional<PublishedName> split_off_version(std::string_view text, char separator) {
  const std::size_t at = text.rfind(separator);
  if (at == std::string_view::npos) return std::nullopt;
  PublishedName split{.name = std::string(text.substr(0, at))};
  const char* const end = text.data() + text.size();
  const auto [rest, error] = std::from_chars(text.data() + at + 1, end, split.version);
  if (error != std::errc{} || rest != end) return std::nullopt;
  return split;
}

}  // namespace

std::optional<PublishedName> PublishedName::in(std::string_view stored) {
  if (!stored.starts_with(kPublishedPrefix)) return std::nullopt;
  return split_off_version(stored.substr(kPublishedPrefix.size()), '\t');
}

std::optional<PublishedName> PublishedName::parse(std::string_view shown) {
  return split_off_version(shown, '@');
}

std::string PublishedName::prefix_of(std::string_view name) {
  return fmt::format("{}{}\t", kPublishedPrefix, name);
}

// The zeros make names sort by version.
std::string PublishedName::stored() const {
  return fmt::format("{}{:020}", prefix_of(name), version);
}

std::string PublishedName::shown() const { return fmt::format("{}@{}", name, version); }

std::uint32_t published_width(const HeapRecord& record) {
  std::uint32_t width = 0;
  const std::string_view label = record.owner_label;
  if (is_published(record) && label.starts_with(kReadersLabel))
    std::from_chars(label.data() + kReadersLabel.size(), label.data() + label.size(), width);
  return width;
}

void set_published_width(HeapRecord& record, std::uint32_t width) {
  const Epoch since = kept_since(record);
  record.owner_label = keepers_label(fmt::format("{}{}", kReadersLabel, width));
  set_kept_since(record, since);
}

std::string shown_name(const HeapRecord& record) {
  const std::optional<PublishedName> published = PublishedName::in(record.name);
  return published ? published->shown() : record.name;
}

}  // namespace farheap::protocol
