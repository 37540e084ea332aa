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

namespace farheap::python {
namespace {

using RawMap = HashMap<std::string, std::string>;
using RawCache = Cache<std::string, std::string>;
using Entries = std::vector<RawMap::value_type>;

/// The values that a batch found, in one buffer.
class Found {
 public:
  explicit Found(std::size_t keys) : places_(keys, {kAbsent, 0}) {}

  void set(std::size_t index, std::string_view value) {
    places_[index] = {bytes_.size(), value.size()};
    bytes_ += value;
  }
  py::list to_list(const Scalar& type, const py::object& absent) const {
    py::list values(places_.size());
    for (std::size_t i = 0; i < places_.size(); ++i) {
      const auto [begin, size] = places_[i];
      py::object value = begin == kAbsent ? absent : type.decode({bytes_.data() + begin, size});
      PyList_SET_ITEM(values.ptr(), static_cast<Py_ssize_t>(i), value.release().ptr());
    }
    return values;
  }

 private:
  static constexpr std::size_t kAbsent = SIZE_MAX;

  std::vector<std::pair<std::size_t, std::size_t>> places_;
  std::string bytes_;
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
    return {heap, &key, &value, long_call([=](const auto& /*stop*/) {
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
  std::vector<std::string> encoded(const py::list& keys) const {
    std::vector<std::string> bytes;
    bytes.reserve(keys.size());
    for (const py::handle given : keys) bytes.push_back(key->encode(given));
    return bytes;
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
             table.at(key, [&](Raw& raw, Key bytes) { raw.put(bytes, stored); });
           })
      .def("erase",
           [](Self table, py::handle key) {
             return table.at(key, [](Raw& raw, Key bytes) { return raw.erase(bytes); });
           })
      .def("get_many",
           [](Self table, const py::list& keys, const py::object& absent) {
             const std::vector<std::string> bytes = table.encoded(keys);
             Found found(bytes.size());
             short_call([&] { find_all(*table.raw, bytes, found); });
             return found.to_list(*table.value, absent);
           })
      .def("put_many",
           [](Self table, const std::vector<std::pair<py::object, py::object>>& given) {
             Entries entries;
             entries.reserve(given.size());
             for (const auto& [key, value] : given) {
               entries.emplace_back(table.key->encode(key), table.value->encode(value));
             }
             short_call([&] { put_all(*table.raw, entries); });
           })
      .def("erase_many",
           [](Self table, const py::list& keys) {
             const std::vector<std::string> bytes = table.encoded(keys);
             return short_call([&] { return erase_all(*table.raw, bytes); });
           })
      .def("size", of_whole([](Raw& raw) { return raw.size(); }))
      .def("empty", of_whole([](Raw& raw) { return raw.empty(); }))
      .def("clear", of_whole([](Raw& raw) { raw.clear(); }));
}

/// A loop over a map, a page at a time.
class Pages {
 public:
  explicit Pages(MapTable table) : table_(std::move(table)) {}

  py::list next() {
    const Entries entries = long_call([table = table_, scan = scan_](const auto& /*stop*/) {
      if (!*scan) scan->emplace(table.raw->space().scan());
      Entries page;
      for (std::size_t bytes = 0; bytes < kPageBytes && (*scan)->next();) {
        const auto& [key, value] = page.emplace_back((*scan)->key(), (*scan)->value());
        bytes += sizeof(Entries::value_type) + key.size() + value.size();
      }
      return page;
    });
    py::list page;
    for (const auto& [key, value] : entries) {
      page.append(py::make_tuple(table_.key->decode(key), table_.value->decode(value)));
    }
    return page;
  }

 private:
  static constexpr std::size_t kPageBytes = std::size_t{256} << 10;

  MapTable table_;
  std::shared_ptr<std::optional<ObjectScan>> scan_ = std::make_shared<std::optional<ObjectScan>>();
};

TimeToLive lifetime_of(std::optional<Seconds> seconds) {
  return seconds ? TimeToLive(milliseconds_of(*seconds)) : std::nullopt;
}

}  // namespace

void bind_tables(py::module_& module) {
  py::class_<Pages>(module, "Pages").def(py::init<MapTable>()).def("next", &Pages::next);
  bind_table<RawMap>(module, "Map")
      .def(py::init(
          [](const OpenHeap& heap, const std::string& name, std::string_view key,
             std::string_view value) { return MapTable::open(heap, "HashMap", name, key, value); }))
      .def("take",
           [](const MapTable& table, py::handle key) {
             return table.decoded(table.at(key, [](RawMap& map, const std::string& bytes) {
               return std::optional<std::string>(map.take(bytes));
             }));
           })
      .def("insert", [](const MapTable& table, py::handle key, py::handle value) {
        const std::string stored = table.value->encode(value);
        return table.at(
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
