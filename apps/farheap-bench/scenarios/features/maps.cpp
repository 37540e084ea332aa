// HashMap and Cache, beside std::unordered_map.
#include <fmt/format.h>
#include <unordered_map>

#include "farheap/cache.hpp"
#include "farheap/hash_map.hpp"
#include "scenarios/features/sheet.hpp"

namespace farheap::bench {
namespace {

using Text = std::string;

// The second half are never stored.
std::vector<std::uint64_t> strided_numbers(std::size_t count) {
  std::vector<std::uint64_t> keys(2 * count);
  for (std::size_t i = 0; i < keys.size(); ++i) keys[i] = std::uint64_t{i} << 32;
  return keys;
}

std::vector<Text> long_names(std::size_t count) {
  std::vector<Text> keys(2 * count);
  for (std::size_t i = 0; i < keys.size(); ++i) keys[i] = fmt::format("{:/>100}", i);
  return keys;
}

template <class Key>
class MapRows {
 public:
  MapRows(Sheet& sheet, std::vector<Key> keys) : sheet_(sheet), keys_(std::move(keys)) {}

  void time_map() {
    time_resident_map(open_map());
    sheet_.reopen();
    Map far = open_map();
    sheet_.fetching("find", [&](std::size_t i) { is_value(*far.find(keys_[i])); });
    sheet_.fetching("find absent", [&](std::size_t i) { sheet_.expect(!far.find(absent(i))); });
    sheet_.single("size", [&] { sheet_.expect(far.size() == count_); }, 10);
    far = reopened_map();
    sheet_.streaming("find_many", [&] {
      far.find_many(present(), [&](std::size_t, const auto& value) { is_value(*value); });
    });
    far = reopened_map();
    sheet_.streaming("iterate", [&] { iterate(far); });
    sheet_.streaming(
        "put and flush",
        [&] {
          for (const Key& key : present()) far.put(key, value_);
          sheet_.heap().flush();
        },
        2);
    far = reopened_map();
    sheet_.streaming(
        "update_many and flush",
        [&] {
          far.update_many(present(), [](std::size_t, Text& text) { ++text.back(); });
          sheet_.heap().flush();
        },
        3);
    sheet_.once("erase", [&](std::size_t i) { sheet_.expect(far.erase(keys_[i])); }, erase_near());
    sheet_.once(
        "insert", [&](std::size_t i) { sheet_.expect(far.insert(keys_[i], value_)); }, put_near());
    sheet_.whole("clear", [&] { far.clear(); }, [&] { near_.clear(); });
    time_growth(sheet_.heap().template root<Map>("grown"));
  }

  void time_cache() {
    const auto open = [&] {
      return sheet_.heap().template root<Cache<Key, Text>>("cache", UINT64_MAX / 2);
    };
    Cache<Key, Text> far = open();
    const auto put = [&](std::size_t i) { far.put(keys_[i], value_); };
    const auto get = [&](std::size_t i) { is_value(far.get(keys_[i]).value_or("")); };
    sheet_.once("put new", put, put_near());
    sheet_.repeated("get", get, get_near());
    sheet_.repeated(
        "get_or_compute",
        [&](std::size_t i) { is_value(far.get_or_compute(keys_[i], [] { return Text(); })); },
        get_near());
    sheet_.repeated(
        "contains", [&](std::size_t i) { sheet_.expect(far.contains(keys_[i])); }, find_near());
    sheet_.repeated("put again", put, [&](std::size_t i) { near_.at(keys_[i]) = value_; });
    sheet_.once("erase", [&](std::size_t i) { sheet_.expect(far.erase(keys_[i])); }, erase_near());
    for (std::size_t i = 0; i < count_; ++i) put(i);
    sheet_.reopen();
    far = open();
    sheet_.fetching("get", get);
  }

 private:
  using Map = HashMap<Key, Text>;

  void time_resident_map(Map far) {
    const auto put = [&](std::size_t i) { far.put(keys_[i], value_); };
    const auto touch_near = [&](std::size_t i) { ++near_.at(keys_[i]).back(); };
    sheet_.once("put new", put, put_near());
    sheet_.heap().flush();
    const auto find = [&](std::size_t i) { is_value(*far.find(keys_[i])); };
    sheet_.cached("find", find, find_near());
    sheet_.repeated("find", find, find_near());
    sheet_.repeated(
        "get", [&](std::size_t i) { is_value(far.get(keys_[i]).value_or("")); }, get_near());
    sheet_.repeated(
        "contains", [&](std::size_t i) { sheet_.expect(far.contains(keys_[i])); }, find_near());
    sheet_.whole("iterate", [&] { iterate(far); }, [&] { iterate(near_); });
    sheet_.repeated(
        "find_for_write",
        [&](std::size_t i) {
          auto guard = far.find_for_write(keys_[i]);
          ++(*guard).back();
        },
        touch_near);
    sheet_.repeated(
        "update", [&](std::size_t i) { far.update(keys_[i], [](Text& text) { ++text.back(); }); },
        touch_near);
    sheet_.repeated("put again", put, [&](std::size_t i) { near_.at(keys_[i]) = value_; });
  }

  void time_growth(Map far) {
    sheet_.once(
        "insert new", [&](std::size_t i) { sheet_.expect(far.insert(keys_[i], value_)); },
        put_near());
    const auto append = [&](std::size_t i) {
      auto text = far.find_for_write(keys_[i]);
      text.resize((*text).size() + 1);
    };
    sheet_.repeated("append", append, [&](std::size_t i) { near_.at(keys_[i]).push_back('\0'); });
  }

  Map open_map() { return sheet_.heap().template root<Map>("map"); }
  Map reopened_map() {
    sheet_.reopen();
    return open_map();
  }
  std::span<const Key> present() const { return std::span(keys_).first(count_); }
  const Key& absent(std::size_t i) const { return keys_[count_ + i]; }
  void is_value(const auto& text) {
    sheet_.expect(text.size() == value_.size() && text.front() == value_.front());
  }
  void iterate(const auto& map) {
    std::size_t seen = 0;
    for (const auto& entry : map) is_value(entry.second), ++seen;
    sheet_.expect(seen == count_);
  }

  auto put_near() {
    return sheet_.locked([this](std::size_t i) { near_.emplace(keys_[i], value_); });
  }
  auto erase_near() {
    return sheet_.locked([this](std::size_t i) { near_.erase(keys_[i]); });
  }
  auto find_near() {
    return [this](std::size_t i) { is_value(near_.at(keys_[i])); };
  }
  auto get_near() {
    return [this](std::size_t i) { is_value(Text(near_.at(keys_[i]))); };
  }

  Sheet& sheet_;
  std::vector<Key> keys_;
  std::size_t count_ = sheet_.subject().objects;
  Text value_ = Text(sheet_.subject().object_bytes, 'v');
  std::unordered_map<Key, Text> near_;
};

}  // namespace

void time_maps(Sheet& sheet, const Subject& subject) {
  sheet.begin(subject.named("HashMap<uint64>", "std::unordered_map"));
  MapRows(sheet, strided_numbers(subject.objects)).time_map();
  if (subject.object_bytes > kMaxChunkBytes) return;  // The key no longer matters.
  sheet.begin(subject.named("HashMap<string>", "std::unordered_map"));
  MapRows(sheet, long_names(subject.objects)).time_map();
}

void time_cache(Sheet& sheet, const Subject& subject) {
  sheet.begin(subject.named("Cache<string>", "std::unordered_map"));
  MapRows(sheet, long_names(subject.objects)).time_cache();
}

}  // namespace farheap::bench
