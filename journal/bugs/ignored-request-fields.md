# Part of an HTTP request was ignored

Found by a tester, a model, whose `POST /v1/actions?selector.indexes=1` held the whole sweep. A POST's query was never read.
Nor was a GET's body, the first of two values for one parameter, or an `id` that differed from the path's. Each now gets 400, with its cause.

Test: `JsonApiTest.noPartOfARequestIsPassedOver`. Cost: a POST can carry no parameter for a proxy's sake.
