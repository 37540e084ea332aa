// Types whose changes a root could not notice. CMakeLists.txt compiles each case by itself.
#include <farheap/hash_map.hpp>
#include <farheap/list.hpp>
#include <farheap/queue.hpp>
#include <farheap/unique_ptr.hpp>

enum class State { kNew, kFirstClosed, kShipped = kFirstClosed };
struct Order {
  std::optional<State> state;
};
struct Customer {
  std::vector<farheap::Ptr<Order>> orders;
};
struct Base {
  long id;
};
struct Derived : Base {
  long count, cents;
};
struct Vouched : Base {
  farheap::Ptr<Order> order;
};
template <>
struct farheap::Codec<Vouched> : farheap::AsBytes {};

enum class Coded { kOnly };
template <>
struct farheap::Codec<Coded> {
  static void encode(const Coded& value, std::string& out);
  static Coded decode(std::string_view bytes);
};
struct CopiedAsBytes {
  Coded coded;
};

class Money {
  long cents_ = 0, count_ = 0;
};
union Cell {
  long number;
  const char* text;
};
struct Flags {
  bool urgent : 1, paid : 1;
};
struct Undefined;
class Job {
  farheap::UniqueField<int> result_;
};
template <>
struct farheap::Codec<Job> : farheap::AsBytes {};

struct Current {
  std::atomic<const Base*> base;
};

struct Counted {
  std::string name;
  std::atomic<int> times_seen;
};
struct Labelled {
  int number;
  std::string_view label_view;
};
struct Shelf {
  std::string name;
  std::vector<Labelled> items;
};

#if defined(DECODES_A_STRING)
template <>
struct farheap::Codec<Order> {
  static void encode(const Order& value, std::string& out);
  static Order decode(const std::string& bytes);
};
#elif defined(ENCODES_INTO_A_COPY)
template <>
struct farheap::Codec<Order> {
  static void encode(const Order& value, std::string out);
  static Order decode(std::string_view bytes);
};
#elif defined(PRIVATE_CODEC)
template <>
class farheap::Codec<Order> {
  static void encode(const Order& value, std::string& out);
  static Order decode(std::string_view bytes);
};
#elif defined(CODEC_OF_STRING)
template <>
struct farheap::Codec<std::string> {
  static void encode(const std::string& value, std::string& out);
  static std::string decode(std::string_view bytes);
};
#endif

struct Parcel {
  farheap::UniqueField<int> content;
};

struct Immovable {
  Immovable() = default;
  Immovable(Immovable&&) = delete;
  void for_each_owned(auto visit) const { visit(content); }

  farheap::UniqueField<int> content;
};
template <>
struct farheap::Codec<Immovable> {
  static void encode(const Immovable& value, std::string& out);
  static Immovable decode(std::string_view bytes);
};

template <class V>
using MapOf = farheap::HashMap<int, V>;

void use(farheap::Heap& heap) {
#if defined(PLAIN_ENUM)
  heap.root<State>("a");
#elif defined(ENUM_BEHIND_POINTERS)
  heap.root<MapOf<farheap::UniqueField<Customer>>>("a");
#elif defined(ENUM_BEHIND_VOUCHED_CLASS)
  heap.root<MapOf<Vouched>>("a");
#elif defined(ENUM_WITH_UNUSED_CODEC)
  heap.root<MapOf<CopiedAsBytes>>("a");
#elif defined(PRIVATE_FIELDS)
  heap.root<MapOf<Money>>("a");
#elif defined(DERIVED_STRUCT)
  heap.root<MapOf<std::vector<Derived>>>("a");
#elif defined(ADDRESS_IN_UNION)
  heap.root<MapOf<Cell>>("a");
#elif defined(BIT_FIELDS)
  heap.root<MapOf<Flags>>("a");
#elif defined(INCOMPLETE_TARGET)
  heap.root<MapOf<farheap::Ptr<Undefined>>>("a");
#elif defined(ATOMIC_ADDRESS)
  heap.root<MapOf<Current>>("a");
#elif defined(DECODES_A_STRING) || defined(ENCODES_INTO_A_COPY) || defined(PRIVATE_CODEC)
  heap.temporary<MapOf<Order>>();
#elif defined(ATOMIC_FIELD)
  heap.root<MapOf<Counted>>("a");
#elif defined(NESTED_VIEW)
  heap.make<Shelf>();
#elif defined(CODEC_OF_STRING)
  heap.root<MapOf<std::string>>("a");
#elif defined(HIDDEN_OWNER)
  heap.temporary<MapOf<Job>>();
#elif defined(MOVED_FRONT_OF_QUEUE)
  Parcel parcel = std::move(heap.temporary<farheap::Queue<Parcel>>().front());
#elif defined(MOVED_FRONT_OF_LIST)
  Parcel parcel = std::move(heap.temporary<farheap::List<Parcel>>().front());
#elif defined(LOAD_OF_IMMOVABLE_OWNER)
  const Immovable copy = farheap::Ptr<Immovable>().load();
#endif
}
