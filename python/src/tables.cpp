// Maps and caches. Each is the library's container of strings, opened under the tag of the C++ type
// whose bytes it holds, so a C++ program shares the root.
#include <fmt/format.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "bindings.hpp"
#include "farheap/cache.hpp"
#include "farheap/hash_map.hpp"
#include "scalars.hpp"
#include "waiting.hpp"
#include "written_keys.hpp"

namespace farheap::python {
namespace {

using RawMap = HashMap<std::string, std::string>;
using RawCache = Cache<std::string, std::string>;
using Entries = std::vector<RawMap::value_type>;

/// The next keys or entries of an iterator. Each is encoded as it comes, since the iterator may
/// change it afterwards.
class Items {
 public:
  /// With no `value`, the items are keys.
  Items(RootName root, const Scalar* key, const Scalar* value)
      : root_(std::move(root)), key_(key), value_(value) {}

  /// False once the iterator has ended. It may take these items meanwhile.
  bool fill(const py::iterator& given) {
    while (size() < kMostItems && bytes_ < kMostBytes) {
      const py::object item = next_of(given);
      if (!item) return false;
      value_ != nullptr ? add_entry(item) : add_key(item);
    }
    if (PyErr_CheckSignals() != 0) throw py::error_already_set();
    return true;
  }
  /// The same for items that are to be written. A loop that meets one then has them applied.
  bool fill_for_write(const py::iterator& given) {
    is_write_ = true;
    return fill(given);
  }
  std::size_t size() const { return keys_.size() + entries_.size(); }
  std::vector<std::string> take_keys() {
    bytes_ = 0;
    return std::exchange(keys_, {});
  }
  Entries take_entries() {
    bytes_ = 0;
    return std::exchange(entries_, {});
  }

 private:
  /// Ctrl-C is noticed between batches.
  static constexpr std::size_t kMostItems = 4096;
  static constexpr std::size_t kMostBytes = std::size_t{1} << 20;

  void add_key(const py::object& item) { count(keys_.emplace_back(key_->encode(item)), 0); }
  void add_entry(const py::object& item) {
    const py::tuple pair(item);
    if (pair.size() != 2) throw py::type_error("expected a mapping, or pairs of a key and a value");
    const auto& [key, value] =
        entries_.emplace_back(key_->encode(pair[0]), value_->encode(pair[1]));
    count(key, value.size());
  }
  void count(std::string_view key, std::size_t value_bytes) {
    bytes_ += key.size() + value_bytes;
    if (is_write_) WrittenKeys::note(root_, key);
  }

  RootName root_;
  const Scalar* key_;
  const Scalar* value_;
  bool is_write_ = false;
  std::vector<std::string> keys_;
  Entries entries_;
  std::size_t bytes_ = 0;
};

/// The values that a batch found. Each piece is freed once it has been decoded.
class Found {
 public:
  explicit Found(std::size_t keys) : places_(keys) {}

  void set(std::size_t index, std::string_view value) {
    if (pieces_.empty() || pieces_.back().bytes.size() + value.size() > kPieceBytes) {
      pieces_.emplace_back();
    }
    Piece& piece = pieces_.back();
    places_[index] = {pieces_.size() - 1, piece.bytes.size(), value.size()};
    piece.bytes += value;
    ++piece.values;
  }
  void move_to(py::list& values, const Scalar& type, const py::object& absent) {
    for (const auto& [number, begin, size] : places_) {
      if (number == kAbsent) {
        values.append(absent);
        continue;
      }
      Piece& piece = pieces_[number];
      values.append(type.decode({piece.bytes.data() + begin, size}));
      if (--piece.values == 0) std::string().swap(piece.bytes);
    }
  }

 private:
  static constexpr std::size_t kAbsent = SIZE_MAX;
  static constexpr std::size_t kPieceBytes = std::size_t{1} << 20;

  struct Piece {
    std::string bytes;
    std::size_t values = 0;
  };
  struct Place {
    std::size_t piece = kAbsent;
    std::size_t begin = 0;
    std::size_t size = 0;
  };

  std::vector<Place> places_;
  std::vector<Piece> pieces_;
};

void find_all(const RawMap& map, std::span<const std::string> keys, Found& found) {
  map.find_many(keys, [&](std::size_t i, const ReadGuard<std::string>& value) {
    if (value) found.set(i, *value);
  });
}

void visit_prefetched(const RawCache& cache, std::span<const std::string> keys, auto visit) {
  constexpr std::size_t kAhead = KeyBatch::kMostKeys;
  for (std::size_t i = 0; i < keys.size(); ++i) {
    if (i % kAhead == 0) cache.prefetch(keys.subspan(i, std::min(2 * kAhead, keys.size() - i)));
    visit(i);
  }
}

void find_all(const RawCache& cache, std::span<const std::string> keys, Found& found) {
  visit_prefetched(cache, keys, [&](std::size_t i) {
    if (const auto value = cache.get(keys[i])) found.set(i, *value);
  });
}

void put_all(RawMap& map, const Entries& entries) { map.put_many(entries); }

void put_all(RawCache& cache, const Entries& entries) {
  detail::run_in_steps([&](auto stepped) {
    for (const auto& [key, value] : entries) {
      cache.put(key, value);
      stepped();
    }
  });
}

std::size_t erase_all(RawMap& map, std::span<const std::string> keys) {
  return map.erase_many(keys);
}

std::size_t erase_all(RawCache& cache, std::span<const std::string> keys) {
  std::size_t erased = 0;
  detail::run_in_steps([&](auto stepped) {
    visit_prefetched(cache, keys, [&](std::size_t i) {
      erased += cache.erase(keys[i]) ? 1 : 0;
      stepped();
    });
  });
  return erased;
}

template <class Raw>
struct Table {
  OpenHeap heap;
  RootName root;
  const Scalar* key;
  const Scalar* value;
  std::shared_ptr<Raw> raw;

  template <class... Arguments>
  static Table open(const OpenHeap& heap, std::string_view kind, const std::string& name,
                    std::string_view key_type, std::string_view value_type,
                    Arguments... arguments) {
    const Scalar& key = Scalar::named(key_type);
    const Scalar& value = Scalar::named(value_type);
    if (!key.can_be_key) throw InvalidArgument("a float cannot be a key; use an int or a str");
    const std::string tag = fmt::format("{}<{},{}>", kind, key.tag(), value.tag());
    return {heap, {heap.heap.get(), name}, &key, &value, long_call([=](const auto& /*stop*/) {
              return std::make_shared<Raw>(heap.heap->root_space(name, tag), arguments...);
            })};
  }

  /// Calls `call(raw, key's bytes)` without the GIL.
  auto at(const py::handle& given, auto call) const {
    const std::string bytes = key->encode(given);
    return short_call([&] { return call(*raw, bytes); });
  }
  py::object decoded(const std::optional<std::string>& bytes) const {
    return bytes ? value->decode(*bytes) : py::none();
  }
  /// `at`, for a call that may change the entry.
  auto change_at(const py::handle& given, auto call) const {
    const std::string bytes = key->encode(given);
    return noted_write([&] { WrittenKeys::note(root, bytes); },
                       [&] { return short_call([&] { return call(*raw, bytes); }); });
  }

  py::list get_many(const py::iterator& given, const py::object& absent) const {
    py::list values;
    Items items(root, key, nullptr);
    for (bool has_more = true; has_more;) {
      has_more = items.fill(given);
      const std::vector<std::string> keys = items.take_keys();
      Found found(keys.size());
      short_call([&] { find_all(*raw, keys, found); });
      found.move_to(values, *value, absent);
    }
    return values;
  }
  /// Stores the entries, or erases the keys and returns how many were present.
  std::size_t apply(Items& items) const {
    const Entries entries = items.take_entries();
    const std::vector<std::string> keys = items.take_keys();
    const absl::Cleanup note = [&] {
      for (const auto& entry : entries) WrittenKeys::note(root, entry.first);
      for (const std::string& erased : keys) WrittenKeys::note(root, erased);
    };
    const WithoutGil unlocked;
    if (entries.empty()) return erase_all(*raw, keys);
    put_all(*raw, entries);
    return 0;
  }
  /// It acts at one instant, so Ctrl-C has no wait to end.
  void clear() const {
    noted_write([&] { WrittenKeys::note_all(root); }, [&] { short_call([&] { raw->clear(); }); });
  }
};

using MapTable = Table<RawMap>;
using CacheTable = Table<RawCache>;

template <class Raw>
py::class_<Table<Raw>> bind_table(py::module_& module, const char* name) {
  using Self = const Table<Raw>&;
  using Key = const std::string&;
  const auto of_whole = [](auto call) {
    return [call](Self table) {
      return long_call([=](const auto& /*stop*/) { return call(*table.raw); });
    };
  };
  return py::class_<Table<Raw>>(module, name)
      .def("get",
           [](Self table, py::handle key) {
             return table.decoded(table.at(key, [](Raw& raw, Key bytes) {
               return std::optional<std::string>(raw.get(bytes));
             }));
           })
      .def("contains",
           [](Self table, py::handle key) {
             return table.at(key, [](Raw& raw, Key bytes) { return raw.contains(bytes); });
           })
      .def("put",
           [](Self table, py::handle key, py::handle value) {
             const std::string stored = table.value->encode(value);
             table.change_at(key, [&](Raw& raw, Key bytes) { raw.put(bytes, stored); });
           })
      .def("erase",
           [](Self table, py::handle key) {
             return table.change_at(key, [](Raw& raw, Key bytes) { return raw.erase(bytes); });
           })
      .def("get_many", &Table<Raw>::get_many)
      .def("items",
           [](Self table, bool has_values) {
             return Items(table.root, table.key, has_values ? table.value : nullptr);
           })
      .def("apply", &Table<Raw>::apply)
      .def("size", of_whole([](Raw& raw) { return raw.size(); }))
      .def("empty", of_whole([](Raw& raw) { return raw.empty(); }))
      .def("clear", &Table<Raw>::clear);
}

/// A loop over a map. It reads a page at a time, since each release of the GIL may cost a turn.
class Loop {
 public:
  explicit Loop(MapTable table) : table_(std::move(table)), written_(table_.root) {}

  /// False at the end.
  bool turn_page() {
    written_.clear();
    page_.clear();
    given_ = 0;
    page_ = long_call([table = table_, scan = scan_](const auto& /*stop*/) {
      if (!*scan) scan->emplace(table.raw->space().scan());
      Entries page;
      for (std::size_t bytes = 0; bytes < kPageBytes && (*scan)->next();) {
        const auto& [key, value] = page.emplace_back((*scan)->key(), (*scan)->value());
        bytes += sizeof(Entries::value_type) + key.size() + value.size();
      }
      return page;
    });
    return !page_.empty();
  }

  /// The page's next key and value, or `None`. The value is `None` if it must be read again.
  py::object next() {
    if (given_ == page_.size()) return py::none();
    const auto& [key, value] = page_[given_++];
    return py::make_tuple(table_.key->decode(key),
                          written_.may_have(key) ? py::none() : table_.value->decode(value));
  }

 private:
  static constexpr std::size_t kPageBytes = std::size_t{256} << 10;

  MapTable table_;
  WrittenKeys written_;
  std::shared_ptr<std::optional<ObjectScan>> scan_ = std::make_shared<std::optional<ObjectScan>>();
  Entries page_;
  std::size_t given_ = 0;
};

TimeToLive lifetime_of(std::optional<Seconds> seconds) {
  return seconds ? TimeToLive(milliseconds_of(*seconds)) : std::nullopt;
}

}  // namespace

void bind_tables(py::module_& module) {
  py::class_<Items>(module, "Items").def("fill", &Items::fill_for_write).def("size", &Items::size);
  py::class_<Loop>(module, "Loop")
      .def(py::init<MapTable>())
      .def("turn_page", &Loop::turn_page)
      .def("next", &Loop::next);
  bind_table<RawMap>(module, "Map")
      .def(py::init(
          [](const OpenHeap& heap, const std::string& name, std::string_view key,
             std::string_view value) { return MapTable::open(heap, "HashMap", name, key, value); }))
      .def("take",
           [](const MapTable& table, py::handle key) {
             return table.decoded(table.change_at(key, [](RawMap& map, const std::string& bytes) {
               return std::optional<std::string>(map.take(bytes));
             }));
           })
      .def("insert", [](const MapTable& table, py::handle key, py::handle value) {
        const std::string stored = table.value->encode(value);
        return table.change_at(
            key, [&](RawMap& map, std::string_view bytes) { return map.insert(bytes, stored); });
      });
  bind_table<RawCache>(module, "Cache")
      .def(py::init([](const OpenHeap& heap, const std::string& name, std::string_view key,
                       std::string_view value, std::uint64_t capacity_bytes,
                       std::optional<Seconds> lifetime) {
        return CacheTable::open(heap, "Cache", name, key, value, capacity_bytes,
                                lifetime_of(lifetime));
      }))
      .def("put_for", [](const CacheTable& table, py::handle key, py::handle value,
                         std::optional<Seconds> lifetime) {
        const std::string stored = table.value->encode(value);
        table.at(key, [&](RawCache& cache, std::string_view bytes) {
          cache.put(bytes, stored, lifetime_of(lifetime));
        });
      });
}

}  // namespace farheap::python
