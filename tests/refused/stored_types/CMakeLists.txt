farheap_refuses("FARHEAP_ENUM.*AsBytes" PLAIN_ENUM ENUM_BEHIND_POINTERS ENUM_BEHIND_VOUCHED_CLASS
                ENUM_WITH_UNUSED_CODEC)
farheap_refuses("kFarheapFields.*AsBytes" PRIVATE_FIELDS DERIVED_STRUCT ADDRESS_IN_UNION)
farheap_refuses("cannot see the names" BIT_FIELDS)
farheap_refuses("only declared" INCOMPLETE_TARGET)
farheap_refuses("for_each_owned" HIDDEN_OWNER)
farheap_refuses("raw pointer" ATOMIC_ADDRESS)
farheap_refuses("needs both of these" DECODES_A_STRING ENCODES_INTO_A_COPY PRIVATE_CODEC)
farheap_refuses("always stored as its characters" CODEC_OF_STRING)
farheap_refuses("Take the element with a pop" MOVED_FRONT_OF_QUEUE MOVED_FRONT_OF_LIST)
farheap_refuses("std::move would only copy" MOVED_AT MOVED_AT_WITH_TEXT MOVED_FROM_ITERATOR
                MOVED_FROM_GET MOVED_FIELD_IN_LOOP MOVED_RANGE MOVING_ITERATOR)
