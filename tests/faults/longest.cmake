# Under TSan this one takes minutes, so it starts first.
set_tests_properties(UnusedCredit.OfTemporariesRefusesNoThreadOfTheirOwnHeap PROPERTIES COST 100)
