// Groups add a record to a map and its tag to a list, so a restart must see both or neither. Plain
// calls append to the same lists. A slot has the digest of a list's records, in their order.
#include "farheap/hash_map.hpp"
#include "farheap/list_map.hpp"
#include "program_sim/mix/mix.hpp"

namespace farheap::sim {
namespace {

class IndexedRecordsMix final : public Mix {
  using Slot = std::uint64_t;
  /// How many entries a list has had from groups, and their digest.
  struct Record {
    std::uint64_t count = 0;
    Tag digest = kAbsent;
  };

 public:
  explicit IndexedRecordsMix(const MixSetting& setting)
      : Mix(setting, State(kSlots, kAbsent)),
        records_(heap().root<HashMap<Slot, Record>>(setting.name + "/records")),
        lists_(heap().root<ListMap<Slot, std::string>>(setting.name + "/lists")) {
    add_step(10, [this] { add(below(kSlots), new_tag()); });
    add_step(4, [this] { attempt("append", [&] { lists_.push_back(below(kSlots), filler()); }); });
    add_step(1, [this] { add_and_throw(below(kSlots), new_tag()); });
    add_step(3, [this] { read_plainly(below(kSlots)); });
    add_step(3, [this] { attempt("evict", [&] { lists_.evict(below(kSlots)); }); });
  }

 private:
  static constexpr Slot kSlots = 6;
  static constexpr std::size_t kEntryBytes = 150;

  static std::string filler() { return std::string(kEntryBytes + 1, '-'); }
  static Tag extended(Tag digest, Tag tag) { return ((digest * 1'000'003) + tag) % (Tag{1} << 40); }

  Record read_list(Slot slot) {
    Record seen;
    for (const std::string& entry : lists_.get(slot)) {
      if (entry == filler()) continue;
      seen = {seen.count + 1, extended(seen.digest, tag_in(entry, kEntryBytes))};
    }
    return seen;
  }
  Tag read(Group& group, Slot slot) {
    const Record record = group.get(records_, slot).value_or(Record{});
    const Record listed = read_list(slot);
    require(record.count == listed.count && record.digest == listed.digest,
            "a record and its list disagree");
    return record.digest;
  }
  void write(Group& group, Slot slot, Tag tag) {
    group.push_back(lists_, slot, text_of(tag, kEntryBytes));
    linger();
    group.update(records_, slot, [&](Record& record) {
      record = {record.count + 1, extended(record.digest, tag)};
    });
  }

  State read_all() override {
    return heap().atomically([&](Group& group) {
      State seen;
      for (Slot slot = 0; slot < kSlots; ++slot) seen.push_back(read(group, slot));
      return seen;
    });
  }
  void add(Slot slot, Tag tag) {
    const auto effect = [=](State& state) { return state[slot] = extended(state[slot], tag); };
    const bool reads_back = one_in(3);
    call(fmt::format("add {} to {}", tag, slot), effect, [&] {
      return heap().atomically([&](Group& group) {
        write(group, slot, tag);
        return reads_back ? read(group, slot) : group.get(records_, slot).value().digest;
      });
    });
  }
  void add_and_throw(Slot slot, Tag tag) {
    abandon(fmt::format("add {} to {}, and throw", tag, slot), [&] {
      heap().atomically([&](Group& group) {
        write(group, slot, tag);
        throw GivenUp{};
      });
    });
  }
  void read_plainly(Slot slot) {
    call(
        fmt::format("get {}", slot), [=](State& state) { return state[slot]; },
        [&] { return read_list(slot).digest; });
  }

  HashMap<Slot, Record> records_;
  ListMap<Slot, std::string> lists_;
};

const ListedMix<IndexedRecordsMix> kIndexedRecords("indexed-records");

}  // namespace
}  // namespace farheap::sim
