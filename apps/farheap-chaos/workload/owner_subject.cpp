// Owning pointers. Each key has a slot, whose node is its value, and a mirror, which shares that
// node or an older one. A node is the sole owner of a second object. Whatever a crash does to the
// counts, neither may ever lead to something that was freed.
#include <string>
#include "farheap/hash_map.hpp"
#include "farheap/shared_ptr.hpp"
#include "workload/confirmed_root.hpp"
#include "workload/subject.hpp"
#include "workload/value.hpp"

namespace farheap::chaos {
namespace {

constexpr std::uint32_t kOwnerKeys = 2000;

struct Node {
  void for_each_owned(auto visit) const { visit(body); }

  Cell cell;
  UniqueField<std::string> body;
};

class OwnerSubject final : public Subject {
 public:
  OwnerSubject(Heap& heap, Recorder& recorder)
      : Subject(recorder, Container::kOwners, kOwnerKeys),
        heap_(heap),
        slots_(confirmed_root<Fields>(heap, "owners")),
        mirrors_(confirmed_root<Fields>(heap, "mirrors")) {}

 private:
  using Field = SharedField<Node>;
  using Fields = HashMap<std::uint32_t, Field>;

  void step(Key key, Dice& dice) override {
    const std::uint32_t roll = dice.below(100);
    if (roll < 40) {
      read(key);
    } else if (roll < 65) {
      recorder().act(Call::kPut, key,
                     [&](Token token) { assign(slots_, key, make_node(key, token)); });
    } else if (roll < 70) {
      recorder().act(Call::kErase, key, [&](Token) { assign(slots_, key, nullptr); });
    } else if (roll < 92) {
      recorder().act(Call::kOther, key, [&](Token) { assign(mirrors_, key, share(key)); });
    } else {
      recorder().act(Call::kOther, key,
                     [&](Token) { (roll < 96 ? slots_ : mirrors_).ref(key.index).evict(); });
    }
  }

  Seen look_up(Key key) override {
    const Token mirrored = follow(mirrors_, key);
    return mirrored == kTorn || mirrored == kDangling ? mirrored : follow(slots_, key);
  }

  static Token follow(const Fields& fields, Key key) {
    const ReadGuard<Field> field = fields.find(key.index);
    if (!field || !*field) return kAbsent;
    try {
      const Node node = field->load();
      const Token token = node.cell.token(key);
      return token == token_of(key, node.body.load()) ? token : kTorn;
    } catch (const NotFound&) {
      return kDangling;
    }
  }

  SharedPtr<Node> make_node(Key key, Token token) {
    return farheap::make_shared<Node>(
        heap_, Cell::make(key, token),
        farheap::make_unique<std::string>(heap_, make_value(key, token)));
  }

  SharedPtr<Node> share(Key key) const {
    const ReadGuard<Field> field = slots_.find(key.index);
    return field ? field->share() : nullptr;
  }

  // Half of the keys are overwritten whole, and the others change in place.
  static void assign(Fields& fields, Key key, SharedPtr<Node> node) {
    if (key.index % 2 == 0) {
      node ? fields.put(key.index, Field(std::move(node))) : fields.discard(key.index);
    } else {
      fields.update(key.index, [&](Field& field) { field.reset(std::move(node)); });
    }
  }

  Heap& heap_;
  Fields slots_;
  Fields mirrors_;
};

}  // namespace

std::unique_ptr<Subject> open_owners(Heap& heap, Recorder& recorder) {
  return std::make_unique<OwnerSubject>(heap, recorder);
}

}  // namespace farheap::chaos
